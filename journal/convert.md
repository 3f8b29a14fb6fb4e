# From an archive to netCDF files

A centre delivers netCDF, and Debian's CDO cannot read Zarr. The manual had seven lines of xarray, which took one core and
did not run on a time with holes. Without them, [CDO took `step` for the time](archive-coordinates.md#cdo). In a trial with ROMS,
`nccopy -d1` took 9.8 s for a file that the model had written in 0.8 s, so compression is the whole cost.

## Where netCDF comes from

| Option | Trouble |
|---|---|
| Link it into `sluice` | Every node would need HDF5, curl and libxml2, and the tarball would bundle them |
| A second program or a module | One more thing to find and install, and it is tied to one soname, which differs between 4.9.0 and 4.10 |
| Write HDF5 by hand | netCDF's dimension scales have no specification but its source |
| **Load the site's library when the command runs** | Chosen. It needs 22 calls, which are declared by hand. HDF5's and zlib's are found through netCDF's handle |

The same binary wrote files through Debian's netCDF 4.9.0 with HDF5 1.10, and conda-forge's 4.10 with HDF5 2.
netCDF defines the file and closes it. HDF5 then opens it, and takes chunks that threads have shuffled and deflated.

## Speed

Medians of three runs of `bench/convert_rate.py` on eight cores of a quiet AMD EPYC. The fields are smooth, with noise and land.
Only Sluice syncs its file. In every row the two files have the same size, to 0.1 MiB.

| Steps | Level | `nccopy`, s | One thread, s | Eight, s | Gain | Memory, MiB | `nccopy`'s |
|---|---|---|---|---|---|---|---|
| 4 of 2 × 16 MiB | 1 | 1.41 | 1.26 | 0.27 | 5.2 | 149 | 100 |
| 40 of those | 1 | 13.73 | 12.46 | 1.89 | 7.3 | 161 | 100 |
| 8 of those | 5 | 4.31 | 3.80 | 0.70 | 6.2 | 151 | 99 |
| 4 of 100 × 54 KiB | 1 | 0.44 | 0.34 | 0.14 | 3.1 | 38 | 82 |
| 40 of those | 1 | 2.83 | 2.69 | 0.71 | 4.0 | 39 | 466 |

Nearly all of the gain is from the threads: one alone is up to 10% faster than `nccopy`, though it also decodes the archive.
The limit is an eighth of the CPU time, which is 1.79 s for the 40 large steps. Small arrays take 0.71 s against 0.45,
which was not profiled. The header is written by one thread, and so is each chunk's entry in HDF5's index.
The list of rows does grow with the archive, but 400 and 3,543 rows of 1 KiB both took 31 MiB, in a build that was not optimised.

ISA-L, which Sluice already links, writes the same format. These are single runs of the 4 large steps on a loaded machine.

| Compressor | CPU, s | File, MiB |
|---|---|---|
| zlib, level 1, in `nccopy` | 1.52 | 37.3 |
| ISA-L, level 2, with codes for each plane of bytes | 0.36 | 40.0 |
| ISA-L, level 3 | 0.52 | 40.5 |

It was level 1 at first. But files are kept for years, and whoever asks for level 1 expects zlib's size, so 7% of the disk
outweighed a quarter of the CPU time. [The patch](alternatives/convert-with-isal.patch) puts it back. A chunk has up to 4 MiB, so
that four fit a reader's default cache. Other sizes were not tried.

## Kills, repeats and rewinds

A file is written under a draft's name, synced and renamed. Nothing is appended, since HDF5 does not survive a kill, and
so a whole archive in one file starts again from nothing. There is no state but the attribute `sluice_source`, which has hashes
of the archive and the file's name, of its rows' fingerprints, and of its form.

- The name is hashed because CDO and NCO copy attributes into what they make. Such a file must not pass for Sluice's own.
- A file with rows that were taken back would be a wrong answer beside right ones. It is renamed, and never deleted.
- The count of rows tells a file that is merely short from one that is untrue, so the next job does not set aside the last one's.
- An archive now leaves `.sluice/ended`. A follower cannot trust one that was there before it started, since the next job's
  archive may be about to begin. It then writes all files and waits. The manual's job script first waited for the follower, which
  a very short model would have left waiting for a day. It now ends the follower, and converts what is left.

## What CDO needs

This is as of 0.6.0. Views now share [one layout](the-models-own-file.md) with it, which infers less.

| Trap | What a file gets |
|---|---|
| The first axis is taken for the time | The time is the axis, also in folders of 0.5.0, and if it had an axis of one place |
| A missing time is read as the epoch | Such rows get a file of their own. A refusal would bar every model whose first step has only its grid |
| A grid with a time axis | A coordinate is written once if it is the same in the file's rows, and in the archive's first and last |
| `step` and the counts would be fields | `cdi = "ignore"`. With that, `cdo diffn` finds no difference from the model's own file |
| It knows one mark of missing values | Holes get the model's own mark, if that has named one |

A folder of 0.5.0 has no typed description. The converter works that out in memory, by the code that would have written it.

## Not done

No CF checker was at hand until [later](real-models.md#the-cf-checker). Instead a test compares the files' definitions with those of a conforming model's own file.
Reading one header against the conventions found three faults, now fixed: fixed bounds had gained units, a scalar coordinate had gained
a `_FillValue`, and the float64 mean of packed integers had a float32 `scale_factor`.

## Trying to break it

Two followers and pairs of plain runs went through about 30 rewinds each of an archive of steps, and of one of daily means in two parts. All files
equalled the archive in the end, and of two runs at once at most one failed. So did what 30 kills left, and disks of seven sizes left no draft.
`--replace`, an abort, `--every`, `prune`, gaps, float32 times with new units, a moving coordinate and running archives of 0.4.0 and 0.5.0 gave
the right values. These did not:

| Fault | Now |
|---|---|
| CDO, reading a stream or an archive through the netCDF layer, averaged a step without a time into the epoch's day: 5 in place of 1 | The layer refuses to open it. Leaving the row out would give a shorter file. A step that shares only coordinates with the others is still shown |
| In `hours since 2000-01-01 2300` the hour was read as a zone, so days were 46 hours off. `200001` was a year, and `99:99` an hour | Packed hours and dates are read as UDUNITS reads them, and impossible ones are refused |
| Bounds whose units are only `days`, as FMS writes them, gave no dates | They count from their time's date |
| Two folders of 0.4.0 from one stream overwrote each other's files, and disowned their own once a later release had written there | The options count too, and the earlier name stays valid |
| `--per year` to `all.nc` set aside a whole archive in `all_1.nc` | The owner's hash says whether the name has a date |
| A pipe at the file's name hung the command | What is no plain file is refused, even with `--replace` |
| A climatology's mean named `bounds` too, which CF forbids | It gains none |

A plain `to_netcdf` of a store whose axis is `step` still misleads CDO, so that stays a known issue. The tarball and the Debian package
both convert, and the package now recommends netCDF. The portable tarball was not tried.
