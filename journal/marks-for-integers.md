# Marks for integers in an archive

Zarr has no holes, only a fill value. xarray masks that value, and to do so turns the whole array into floats. So an
integer array should have a fill value exactly if some of it is missing. An archive cannot know that at its first step.
Release 0.4.0 decided there anyway, which gave three bugs: [later holes](bugs/later_holes_are_archived_as_zeros.md) and
[absent arrays](bugs/absent_integers_are_archived_as_zeros.md) read as zeros, and
[late ids](bugs/late_int64_array_is_rounded_in_archive.md) were rounded.

## Options

Only the last was built. The others were judged by reading.

| Option | Why not |
|---|---|
| Mark every integer array from the start | Every count and mask would read as floats, and 64-bit ids would be rounded |
| Refuse the step, and let the next folder mark the array | It stops a model that writes an array every few steps. With two arrays that take turns, every new folder stops again at its second step |
| Widen the archived rows when the first is missing | It rewrites the only copy of the data, under readers, and changes the bundles by which sums are saved |
| Choose a number of the same type that no row holds | Chosen |

## How it works

When an unmarked array is first absent or has holes, the archive reads its rows and saved extremes, and asks the nodes
for the extremes of the steps in hand. It takes the first free one of 128 candidates at the far end of the type's range.
Types of 32 and 64 bits start 1,000 inside it, since models use the very ends. An array's own `_FillValue` or
`missing_value` is preferred, and so is NumPy's "not a time" for times. `bool` becomes `uint8`, which has the same size.
No stored byte changes. The catalog gains the mark before any row uses it.

A later value that equals the mark stops the archive, so data is never masked. An archive of means alone has no integer
variables, so it marks all arrays at once and never meets this.

Two details were not foreseen:

- A chunk's missing rows share one block, which was written with the file and holds zeros. So after a late mark each
  missing row gets a small block of its own.
- Zarr does not define a chunk that has no file unless there is a fill value. So before the archive withholds a mark
  from Zarr, it writes the chunks that the array's late start had left out.

## What cannot be had

xarray cannot show both an integer beyond 2^53 and a missing one. Such an array keeps its values exact, and its missing
elements read as a number near -9.2e18, or 1.8e19 if it is unsigned. At first only an attribute said so, which let
[a missing value pass for data](bugs/missing_large_integers_read_as_data.md). Now the archive asks for consent, although that
stalls a model whose bytes can be stored rightly.
