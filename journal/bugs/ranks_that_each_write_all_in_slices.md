# ranks_that_each_write_all_in_slices

**Found by** a model that tested 0.6.0.

**How it showed.** After the first halves the record left half written, and the launch failed.

**Cause.** Counts that added up to the variable's size were taken for a whole variable.

**Fix.** The ranks also add up a hash that only an exact cover gives. Otherwise they gather their runs, and judge copies once the union is whole. See [shared files](../netcdf-records.md#ranks-agree-where-the-real-library-does).

**Test.** [test_ranks_that_each_write_all_in_slices.py](../../tests/bugs/netcdf/test_ranks_that_each_write_all_in_slices.py).

**Cost.** A gather at each collective call while copies are under way.
