# adios2_hole_reads_as_zero

**Found by** a model, in a trial.

**How it showed.** Through Sluice's API, what nobody put of a variable read as 0, although its `_FillValue` was -999.

**Cause.** The plugin declared a fill value of 0 for every array.

**Fix.** It declares the `_FillValue`, or else the first `missing_value`, as an element holds that. NaN counts too.

An archive refuses an array whose fill value changes, so one that was begun under 0.5.0 would have stopped. It now accepts a fill value of 0 that turns into NaN or into a mark that the array already had, since the same elements are missing either way.

**Test.** `tests/bugs/adios/test_fill_values.py`.
