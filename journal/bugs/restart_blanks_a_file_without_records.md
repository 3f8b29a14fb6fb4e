# restart_blanks_a_file_without_records

**Found by** a model that tested 0.6.0.

**How it showed.** The step had fill values in all that the first launch had written, with exit code 0.

**Cause.** Such a file was only in memory until it left, and a later opening took it for unwritten.

**Fix.** A sync notes which elements it leaves in memory, and a later opening must write them again. See [coverage](../netcdf-records.md#written-values-never-become-fill).

**Test.** [test_restart_blanks_a_file_without_records.py](../../tests/bugs/netcdf/test_restart_blanks_a_file_without_records.py).

**Cost.** The restart is refused, unless it writes everything again.
