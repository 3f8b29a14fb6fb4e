# One dataset of a stream and its archive

## CDO averaged two days as one

An archive of 48 hourly steps, opened in xarray and saved with `to_netcdf`, gave `cdo daymean` one mean of 23.5 in place of
11.5 and 35.5. CDO takes the coordinate of the record axis for the time, and that was `step`.

| Tried on CDO 2.1.1, with the axis still `step` | Result |
|---|---|
| `cdi = "ignore"`, `axis = "Z"` or a `standard_name` on `step` | 23.5 |
| `axis = "T"` and `standard_name` on the time | 23.5 |
| `units = "1"` on `step`, in the hope of a refusal | It complains, and exits with 0 |

So a new folder names its first axis after the time, and `step` is a plain coordinate. That breaks `sel(step=...)` on such
folders, with an error. Folders that have begun keep their axis, and so does one whose first step has no time.
For those the trap remains, unless they are opened through the engine.

Another model tried eleven more forms of such a dataset on that CDO. These did not give the two means: a `calendar`, `bounds`, `climatology`, `forecast_period`, `realization` or `_CoordinateAxisType` on `step`,
units that CDO cannot parse, and `step` as unsigned or as text. All exited with 0. Only the two with no variable named after the axis were right. But then xarray's `sel(step=5)` takes the sixth row, whatever its step, which is
a silent wrong answer for programs that work today. Renaming the axis when a late time arrives would break those programs in mid-run, and give CDO rows with no date. So it stays. CDO does warn that it has skipped the time.

## The view

xarray, the netCDF layer and a converter must agree on rows, names and missing values, so `src/dataset` settles those once.

- **It is linked into models,** and the archive's code needs the whole node. Zarr's own metadata would be enough to find
  chunks, but loses the types and the order of attributes. So the archive also writes a typed description, only when that
  changes. The price is that a folder which no later release than 0.5.0 has touched cannot be opened.
- **Blosc is loaded when first needed,** since a preloaded layer must not bring its own zstd or zlib into a model.
- **A row is a step's fingerprint.** An archive's log loses a row before its chunk is overwritten, so checking the log after
  a read is enough. A missing chunk is an error unless the log says that the row lacks the array.
- **A join lists the live steps first,** and then loads the archive, so a step that is freed in between is in one of them.
  The cluster then says which steps its readers have freed past the archive's end, and any such gap is refused.
- **A live step that has been freed is read from a joined archive,** or a running archive would break every joined read.

## Speed

From `bench/dataset_rate.py`, with four nodes on a machine of 32 cores under a load of 70 to 90, in four runs.

| | By a get, ms | Through xarray, ms |
|---|---|---|
| A step of 32 MiB | 26.1, 16.9, 16.5, 19.1 | 26.9, 14.8, 17.6, 18.5 |
| A step of 256 KiB | 0.45 to 0.88 | 0.97 to 2.7 |
| Opening 1,000 live steps | | 200 to 460 |
| One point of each of those | | 140 to 270 |

A small step pays a further 0.5 to 2 ms, which was not profiled. A live point is a get of one element. In an archive it costs
the block that holds it, which is about 1 MiB.

c6ac4820 then ran it three times on [a quiet machine](cost-of-0.6.0.md#after-batches-and-the-changes-to-flow-control), with four nodes of 1 GiB and no flash.

| | By a get, ms | Through xarray, ms |
|---|---|---|
| A step of 32 MiB | 10.2, 10.4, 12.0 | 10.8, 12.2, 14.4 |
| Opening 2 such steps | | 5.7, 5.2, 7.1 |
| One point of each of those | | 1.1, 1.4, 1.7 |
| A step of 256 KiB | 0.50, 0.60, 0.64 | 0.90, 1.38, 1.30 |
| Opening 1,000 such steps | | 183, 192, 201 |
| One point of each of those | | 167, 172, 182 |

So the engine costs a large step 6 to 20%, which the load had hidden. The same runs put a record of 16 MiB, with a grid of that size:

| The grid | First step, ms | Later steps' median, ms |
|---|---|---|
| None | 13.0, 11.7, 11.7 | 11.1, 9.8, 10.8 |
| A plain array | 19.9, 17.7, 21.2 | 12.9, 11.6, 12.7 |
| Fixed, and put once | 40.7, 36.9, 40.2 | 12.9, 12.1, 13.3 |
| Fixed, and given in every step | 32.1, 31.1, 33.4 | 14.1, 12.9, 14.1 |

On loopback, fixing this smooth grid shortens no stall, and it makes the first one up to twice as long. No capped link was tried.

## What went wrong

- A drawn index found that the adapter in Debian 12's xarray reads `[5::-3]` one place off. The engine does its own slices.
- xarray asks the file system for the age of whatever is opened with `chunks=`, so that fails for a stream's name. A form
  such as `sluice://NAME` would pass, but xarray names Dask's tasks after that text, and two datasets of one stream would
  share them. So users call `.chunk()`, and an ensemble is a list of names.

## What an independent test found

| Wrong answer | Cause | Now |
|---|---|---|
| A live 255 was shown as missing in a join | The archive had chosen 255 as the mark, by its own rows | A read that meets the number is a `conflict` |
| With `first_step`, an archive's `leg` had a value of no shown row | Every edition was shown under its stored name | Editions that end before the first row are left out, and the next takes the name, as in live steps |
| A changed integer mask with holes passed for the old one | A get that met a hole counted as the checksum 0 | What was put is compared |
| Two opens of one ensemble with `chunks={}` differed by 0, though they had other steps | xarray names Dask's tasks after the arguments | A subclass of `Variable` adds a random suffix. An engine is never told of `chunks`, so it could not refuse |

A grid was read only from the newest row, so a rewind took it from the rows that survived. The oldest row is now tried too.
Beside a running archive, 2 of 91 joins failed as they opened, since a step was freed before its grid had been compared.
Such a row can only come from the archive, which has compared it. For other fixed arrays the open is repeated.
A folder of 0.5.0 changed its axis to the time after a rewind to its first step, and now keeps `step`.

These held: reads of freed, aborted, rewound and rewritten steps, also of their holes and after pickling; masked and short
periods; tiles that are all holes; 300 steps on flash after a node's death, joined while the archive drained them; and Dask
2026.8 with xarray 2026.9.
