# Fixed arrays and text

## The problem

A netCDF model writes its grid once, and a record many times. A prototype of the netCDF layer kept the grid in a second
stream, so ROMS's archive had no longitudes, and it passed text as `uint8`, which an archive would average. A fixed array
must reach every reader of every step, survive what the step survives, and keep its old values in the steps that outlive
a rewind.

## Where the bytes live

| Form | New rules in the ledger | Cost of a step |
|---|---|---|
| A. Every step holds them. The writer keeps its part and adds it to each seal | One comparison, at the last seal | Their bytes |
| B. A hidden step for each attempt, which later steps name | Freeing by reference, and a second step in the rules for loss, durability, windows, quotas, catalogs, dormancy, exports and imports | Nothing |
| C. A companion stream with `keep_newest` | None | Nothing |

C is wrong: a rewind's new values free the old ones under surviving steps, and the last are never freed. B was only
reasoned about, and not built. One lost stripe of it would take a whole backlog, and each rule that it touches has had bugs
that lost data. A was built. In it a step stays whole by itself, so no reader, export or repair knows of the feature.

## What A costs

`bench/dataset_rate.py` puts a record of 16 MiB, and a grid of the same size, to four nodes on the same machine. These
are medians of 20 puts, in two runs of each. The machine had 32 cores and a load of 70 to 90, so only the ratios mean much.

| The step | First hash, ms | Final, ms |
|---|---|---|
| The record alone | 13.7, 13.0 | 13.5, 15.9 |
| With the grid as a plain array | 20.8, 23.7 | 25.2, 25.3 |
| Fixed, and put once | 22.9, 26.0 | 26.7, 26.9 |
| Fixed, and given with every step, as MITgcm does | 35.6, 38.4 | 26.1, 27.6 |
| A writer's first step, which copies and hashes | 55 to 92 | 39 to 69 |

So a stream whose fixed arrays are as large as its record pays nearly twice the stall, and up to twice the room. A writer
also holds one copy of its part. That is the case of a file of surface fields. Beside three-dimensional fields of 30
levels, each fixed field of the same type adds a thirtieth of one. If such streams come to matter, the next form is to let a node share one stored
fragment among steps, which leaves the ledger's rules as they are.

The first hash found each element's place through all axes. The final one goes by rows, and a repeat in the same box is
only compared with the copy.

## Telling other values

A restarted model may divide its grid differently, so the digests of puts cannot be compared. Each element is hashed with
its array's name and its place, and the hashes are added up. An element that equals the fill value adds nothing, so
leaving out land tiles changes nothing. A commit carries the sum of its pieces, a step adds them, and the stream keeps the
last step's sum and epoch. A rewind needs no rule, since another epoch's sum does not bind.

One sum for each array would name the array that differs, and let a stream gain arrays. It would add nine bytes for each
array to each rank's commit: 4.5 MB a step for 50 arrays on 10,000 ranks. So there is one sum. The writer names the array
when it sees the difference itself. Otherwise the last seal is refused, which may be an innocent rank's.

The flag needed no new format of catalogs, since it stays with the bare declaration in the ledger. It did make
`ArraySpec` eight bytes larger, which the test of the ledger's memory caught.

A writer used to forget the pieces of any put that was refused for good. If the first step was aborted before one rank came
to it, all later steps then had holes in that rank's part, and nothing said so. The end of a step no longer counts against them.

## Holes after a rewind

A model that reopens its file does not write its grid again. After a rewind that passes for "other values", all missing. The first rule refused only a
step with no values at all, so [a step that lacked some](bugs/rewind_loses_some_fixed_arrays.md) was a wrong answer. Only the last of these was built.

| Refuse an array that has | Trouble |
|---|---|
| No piece at all | It misses one rank's part |
| Fewer cells put than before | It refuses a new decomposition that leaves out more land tiles |
| Fewer values than before | It refuses a new mask with more land |
| Fewer cells put than it had values | It misses one rank in a hundred, if a third of the grid is land |
| Fewer cells and fewer values (chosen) | More land in tiles that are newly left out must be put as the fill value, which the error says. A lost part can hide if the same restart adds as many cells or values elsewhere in that array |

The ledger cannot count cells against index lists, nor see values, so commits bring both counts. It needs them only for an attempt's first complete step. From then on
each grant tells the writer so, and the 4.5 MB above are not paid in every step. Arrays are matched by name and shape, so a declaration that gains an array is checked too.

## Repeats that are cut otherwise

This is how 0.6.0 did it. [Other rules](fixed-parts.md) have replaced it.

A writer is given its grid in its first step, and brings it in the seals of the others. So a restarted rank cut its first step differently from the rank before it, and got `conflict`.

| Option | Verdict |
|---|---|
| Always hold fixed pieces back for the seal | An acknowledged put would not be saved. Not built |
| Each fixed piece is always a put of its own | A put would no longer be all or nothing, and each step would have more records. Not built |
| A refused put tries the earlier writer's cut (chosen) | It costs nothing until a refusal |

The put's other pieces must then be a repeat by themselves. If the gateway says that the rank has sealed with no put of the fixed ones, they are left to the seal, whose
repeat compares them. Otherwise they are put. In the same way a refused seal tries again without what the writer added, but only if another step has taken those values.
A put with a buffer has given its memory back, and its packed copy cannot be parted, so one that mixes both kinds is still refused.

What a seal must bring can now change while an earlier put runs. That was already so for a put without a declaration, which a later seal overtook. So a seal,
or a put of fixed pieces, now waits for its turn before it notes them, whenever an earlier call is in doubt. That delays a buffer's copy only in a writer's first step, or behind a put without a declaration.

## In an archive

A fixed array is stored once, in tiles. The archive reads it again only when a step's sum is new.

ROMS changes the fixed scalar `ntimes` with every leg, so to stop at any change would stop every long run. To keep only the
first values would be a wrong answer. So other values get a further variable, `NAME_from_STEP`. A grid or a coordinate
stops the archive instead, since every tool would apply the first to all rows.

The seeded test of drawn fields found that a 64-bit fixed array with holes was given the mark 0 when an archive tried out
its first step.

## Text

An element is one byte, as in netCDF, so boxes, lists and packing needed nothing. A fill value in Zarr makes xarray turn
texts into objects with NaN. So text has none there, its holes are NULs, and no other fill value may be declared.
