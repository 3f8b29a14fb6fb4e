# restart_writes_its_time_axis_again

**Found by** a model that tested 0.6.0.

**How it showed.** Its sync and its close failed, and the new records were not saved.

**Cause.** Any write to an earlier record began an overwrite.

**Fix.** Unchanged small values are kept aside, and count only if the program replaces those records.

**Test.** [test_restart_writes_its_time_axis_again.py](../../tests/bugs/netcdf/test_restart_writes_its_time_axis_again.py).

**Cost.** None.
