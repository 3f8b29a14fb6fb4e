# What xarray misreads

Two kinds of array were stored exactly and shown wrongly, with no error. Most people open an export or an archive with xarray and nothing else, so a note
in the manual did not protect them.

## Missing times

The report blamed calendars that need cftime. A trial decoded two values, one of them missing, without Sluice:

| Times | xarray 2026.9 | Debian's xarray |
|---|---|---|
| Standard calendar, day 45 since 2000 | The date, and `NaT` | The same |
| `360_day` or `julian`, floats | The date, and **2000-01-01** | `ValueError` |
| The same, integers with a `_FillValue` | `ValueError` | `ValueError` |
| Standard calendar, since the year 1, 1600 or 2500 | The date, and **the epoch** | `ValueError` |
| Standard calendar, day 200,000 since 2000 | **`NaT` for both** | **`NaT` for both** |

So the calendar is not the test. The test is whether NumPy's nanoseconds hold the epoch and every value. The nodes' statistics give the count and the
extremes without moving the array, so they also find NaN and marks. It costs a call for each array of times in each step.

| Option | Verdict |
|---|---|
| Show numbers whenever a time is missing | Simplest, but it takes away dates that were right |
| Move `units` to an attribute of Sluice's own | The first plan. Bounds have no units to move: xarray gives them their owner's, and decodes them all the same |
| **Write `after` for `since`** | Chosen. xarray decodes only `since`, bounds can be given such units of their own, and a person still reads them rightly |

An archive notes in its catalog that an array has had a missing time. It learns from its log whether a row lacks the array, so a mean of steps of which
only some have the time keeps its dates. A hole that release 0.5.0 archived is not known to the catalog, and a step that it exported is not described anew.

## Integers beyond 2^53

xarray masks by converting to float64. An archive already kept the mark of such an array from Zarr, and named it in `sluice_missing_value`. An export now
does the same through the same function, with no option, since it may refuse no step. Three things were not in the plan:

- **An array's own `_FillValue` rounds it too,** with no hole. So those marks move as well. A large mark among small values is still masked.
- **Zarr does not say what a chunk without a file holds,** once there is no fill value. So empty chunks are written. A shape may be vastly larger than what
  was put, so past 4,096 chunks, and 16 for each that has data, the array gets no `.zarray`, and the export says so. At first it kept its fill value, with a note
  that xarray rounds it. But whoever opens the folder has not seen that note. The price is that plain Zarr, which read it rightly, does not see it either.
- **Nanoseconds since 1970 are beyond 2^53.** A drawn mark that xarray does not know would be a date in February 1970. Their holes get NumPy's "not a time".
  Times with another mark keep it in Zarr's sight.

The first try took any set top bit in a `uint64` array with `_Unsigned = "false"` for a large value. The drawn fields caught that: small negative numbers
lost their mask. Statistics order such an array as unsigned, so a large value between a small positive and a small negative one went unnoticed. Such
an array is now read once more to find out, and so is one with too many marks for statistics. Each part of an export reads all of it.
