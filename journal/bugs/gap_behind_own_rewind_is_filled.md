# gap_behind_own_rewind_is_filled

**Found by** a model that tested 0.6.0.

**How it showed.** A script wrote record 0 again, and then appended. Records 1 to 3 were delivered as fill values, with exit code 0.

**Cause.** What the rewind had discarded was forgotten at the close.

**Fix.** It stays with the file, as values that must be written again. See [coverage](../netcdf-records.md#written-values-never-become-fill).

**Test.** [test_gap_behind_own_rewind_is_filled.py](../../tests/bugs/netcdf/test_gap_behind_own_rewind_is_filled.py).

**Cost.** None.
