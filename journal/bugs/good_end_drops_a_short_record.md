# good_end_drops_a_short_record

**Found by** a model, testing the netCDF layer's withheld records. **It is open.**

**How it showed.** A program closed a file whose last record lacked a variable, and ended well by `exec`. The record was dropped, and the launch failed. The same befell a pool's worker
that had its own handler for SIGTERM as it closed the file, and was later ended by that signal. Release 0.6.0 saves the record in both cases.

**Cause.** `exec` releases the life sign's lock. `LifeSign::Of` in `bindings/netcdf/layer/withheld.cpp` sets its handler only once, and only if SIGTERM then has the default. This comes from reading the code.

**Fix.** None was tried, for lack of time. Neither an `exec` nor a program's use of signals should count as its failure.

**Test.** [test_good_end_drops_a_short_record.py](../../tests/bugs/netcdf/test_good_end_drops_a_short_record.py). It showed on every run. It is marked `by_chance` because that code was being changed, so a fix will not fail CI.
