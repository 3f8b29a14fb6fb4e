# other_half_of_shared_record_replaces_it

**Found by** a model that tested 0.6.0.

**How it showed.** The eastern halves replaced the western ones, which became fill values, with exit code 0.

**Cause.** Only the number of written elements was noted, and an equal number passed for a restart.

**Fix.** The note has a hash of which elements were written, which does not depend on who wrote them. See [coverage](../netcdf-records.md#written-values-never-become-fill).

**Test.** [test_other_half_of_shared_record_replaces_it.py](../../tests/bugs/netcdf/test_other_half_of_shared_record_replaces_it.py).

**Cost.** One reduction for each record that is not whole.
