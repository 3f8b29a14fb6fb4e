# closed_short_record_dies_with_its_model

**Found by** a model that tested the fixes for 0.7.0.

**How it showed.** A model closed a record that lacked a variable, and was killed later. The next leg began after that time, took the record's step, and exited with 0. A child process that ended by `_exit(0)` lost such a record too.

**Cause.** A short last record now waits for its program's success. Only the old file's stub told of it, and a leg with a new file never read that.

**Fix.** A leg that would go on behind such a record is refused, until the record is written again or given up by `sluice rewind`. `_exit(0)` delivers it.

**Test.** [test_closed_short_record_dies_with_its_model.py](../../tests/bugs/netcdf/test_closed_short_record_dies_with_its_model.py), and tests/netcdf/test_legs.py for the advice.

**Cost.** None.
