# one_step_file_loses_its_only_level

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** CDO found a wind on level 1, and not at 85000 Pa.

**Cause.** An axis of one place is stored with the rows, since it may be a time, and its name was then taken.

**Fix.** netCDF gets the axis's name back, and a coordinate that no row changes is written once, in [one
layout](../the-models-own-file.md). Storing it once was rejected: a stream whose one value does change works today, and would
stop.

**Left.** The Zarr store still has `plev(step, plev_)`.

**Tests.** `tests/bugs/datasets/test_one_step_file_loses_its_only_level.py`.
