# lazy_dataset_forgets_edits

**Found by** a model, testing the clients and connectors.

**How it showed.** A cell that was masked through `.values` still entered the mean.

**Cause.** Each use read a new array.

**Fix.** Lazy variables are cached after decoding, as xarray's own are.

**Test.** `test_lazy_dataset_forgets_edits`.

**Cost.** A variable that was read whole stays in memory with its dataset.
