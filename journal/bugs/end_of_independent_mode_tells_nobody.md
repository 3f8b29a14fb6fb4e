# end_of_independent_mode_tells_nobody

**Found by** a model that tested 0.6.0.

**How it showed.** Other ranks counted one record too few, or read the time as its fill value, with exit code 0.

**Cause.** The ranks told each other of their writes only at a collective put or wait, a sync and the close.

**Fix.** They also do at `ncmpi_end_indep_data`, `ncmpi_sync_numrecs` and `ncmpi_redef` in independent mode, and at their equals in netCDF. See [shared files](../netcdf-records.md#ranks-agree-where-the-real-library-does).

**Test.** [test_end_of_independent_mode_tells_nobody.py](../../tests/bugs/netcdf/test_end_of_independent_mode_tells_nobody.py).

**Cost.** One to four reductions at each of those calls.
