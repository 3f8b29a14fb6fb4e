# bounds_named_like_their_axis_stop_the_archive

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** `time_bnds(time, time_bnds)` stopped the archive at the second record.

**Cause.** Without its record axis it looked like a coordinate, and was stored once.

**Fix.** In a file's record, only what is fixed is stored once.

**Tests.** `tests/bugs/datasets/test_bounds_named_like_their_axis_stop_the_archive.py`.
