# pool_drops_its_workers_closed_records

**Open.**

**Found by** a model that tested the rule for [short last records](../netcdf-records.md#a-short-last-record-waits).

**How it showed.** A worker of `with multiprocessing.Pool()` closed a file whose last record lacked a variable. The pool ended it with SIGTERM, as it always does. That record was not delivered, and the launch failed. 0.6.0 delivered it.

**Cause.** Only the process that closed such a record can seal it, and SIGTERM there looks just like a time limit.

**Fix.** None yet. The launch says so, and advises `complete = close`, which delivers it. To let the command's success seal it would also deliver the half record of a child that crashed unheeded, and the seal needs the fixed arrays that only its writer keeps. To undo the rule would again deliver the half records of failed models, in silence.

**Test.** [test_pool_drops_its_workers_closed_records.py](../../tests/bugs/netcdf/test_pool_drops_its_workers_closed_records.py), which is expected to fail.
