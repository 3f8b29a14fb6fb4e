# restart_blanks_the_first_records

**Found by** a model that tested 0.6.0.

**How it showed.** Two synced records were delivered as steps of fill values, with exit code 0.

**Cause.** The check for a gap needed a stream, which a file got only when a record left.

**Fix.** Every file that is opened again is checked, unless it was closed before any record was written. See [coverage](../netcdf-records.md#written-values-never-become-fill).

**Test.** [test_restart_blanks_the_first_records.py](../../tests/bugs/netcdf/test_restart_blanks_the_first_records.py).

**Cost.** None.
