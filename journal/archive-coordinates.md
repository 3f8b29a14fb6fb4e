# An archive's times, places and signs

Models that used release 0.5.0 as climate scientists would found five faults, all with exit code 0. The archive had rules for single attributes, and
no idea of what an array is for. The rules were read again beside the CF conventions (sections 2.2, 2.5.1, 4.4, 7.1, 7.4 and 8.1).

| Fault | Measured |
|---|---|
| [Bounds that move were widened](bugs/mean_widens_moving_layers.md) | Layers of 10 m had mean bounds of 14 m |
| [Bytes that their range makes unsigned](bugs/mean_drops_bytes_unsigned_by_their_range.md) | 200 and 240 became NaN |
| [`--arrays` freed the coordinates](bugs/arrays_frees_coordinates_unsaved.md) | No `time`, `lat` or `lon` |
| [`--max` had no time](bugs/maxima_have_no_time.md) | The first day's bounds were 23 to 24 h |
| [CDO took `step` for the time](bugs/manuals_netcdf_makes_cdo_average_two_days.md) | One daily mean of 23.5, for two of 11.5 and 35.5 |

## Roles

`series/roles.cpp` now says which arrays are coordinates, and which is a time. Each array has its own list of statistics, so a time gets a mean under `--max`.

| Option for `--arrays` | Trouble |
|---|---|
| Refuse unless the coordinates are named | Every command that worked would fail, only to be told a list that the archive knows |
| Take every small array | A size says nothing of a role, and a curvilinear grid is not small |
| **Take what the named arrays refer to, and the time** | Chosen. An axis whose values change does not fit the store, so `--no-coordinates` had to be added |

The ADIOS2 plugin declared only the attributes that decode a number, so an ADIOS2 time's bounds were averaged like a field. It now declares those that name other arrays too.

## Signs

The obvious place for CF's rule was `TypeAsRead`. But that also decides how an export widens an array with holes, and the checksums of stored exports are of those bytes.
So the archive adds `_Unsigned` to a step's declaration as it reads it, and all its other rules follow. xarray knows only that attribute, so it reads the store rightly too.

Exports, `to_xarray` and statistics stay signed, as other readers are. In a netCDF file with the bytes 10, 200 and 240 and a range of 0 to 250, xarray, netCDF4 1.6.2 and CDO all read 10, -56 and -16.
With the range written as 0 to -6, netCDF4 masks all three, and the others read the same as before. A model that wants them unsigned everywhere gives `_Unsigned`.

A scaled array is the hard case, since many programs give its range in decoded numbers. It stays signed if the range has floats, or if it decodes to signed elements that include negative ones.

The netCDF user guide also derives a valid range from `_FillValue` alone. That was left out: xarray does not apply it, and a fill value of -999 would turn a depth of -4000 into a hole.

## CDO

CDO takes the variable that is named after the first axis as the time, and skips any other with a warning. These were tried on a file of 48 hours.

| Change | Daily means |
|---|---|
| None, or an unlimited `step` | 23.5 |
| `axis = "T"` on `step` or on `time`, `axis = "Z"`, `cdi = "ignore"`, `coordinates` or a `standard_name` on `step`, or `step` as text | 23.5 |
| Five kinds of `units` on `step`, in the hope of a refusal | 23.5, and exit code 0 |
| No variable `step` | 11.5 and 35.5 |
| `time` as the axis | 11.5 and 35.5 |

So no attribute helps. Either of the last two in the store itself would break every `sel(step=...)`, and a step may lack its time. The manual therefore gives the conversion, and a test runs its very lines.
The first version only swapped the axes, and CDO crashed on a grid mapping and cell bounds that had a time axis. A plain `to_netcdf` still misleads CDO.

## Folders of 0.5.0

They took the span of all bounds, and nearly all bounds are fixed, so refusing such folders would have stopped right archives. Their later periods are averaged. In the period that was open, the saved span
is right only where the bounds have not moved, and the rest is masked. New sums of such an array carry one more, empty frame, since step numbers would not tell old from new after a rewind.
