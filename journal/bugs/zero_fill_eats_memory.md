# zero_fill_eats_memory

**Found by** a model, testing the connectors.

**How it showed.** `to_xarray` of 5 elements of an axis of 2^36, with the fill value 0, tried to allocate 512 GiB.

**Cause.** To find the holes among the selected elements it numbered the whole axis.

**Fix.** It numbers only the selection.

**Test.** `test_zero_fill_eats_memory`.

**Cost.** None.
