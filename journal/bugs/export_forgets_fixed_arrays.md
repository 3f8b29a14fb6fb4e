# export_forgets_fixed_arrays

**Found by** a model, testing 0.6.0.

**How it showed.** The next leg omitted the grid or changed it with no rewind, and succeeded if the analysis had caught up before the export.

**Cause.** That of [import_forgets_fixed_arrays](import_forgets_fixed_arrays.md), which another model found apart.

**Fix.** The same.

**Test.** `test_export_forgets_fixed_arrays`.

**Cost.** The same.
