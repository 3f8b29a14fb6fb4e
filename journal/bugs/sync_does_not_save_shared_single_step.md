# sync_does_not_save_shared_single_step

**Found by** a model that tested 0.6.0.

**How it showed.** After a successful `ncmpi_sync` and an abort, there was no step.

**Cause.** Nothing counted what ranks wrote to variables without records, so such a file left only at its close.

**Fix.** Each rank keeps the runs that it wrote, and a sync adds them up.

**Test.** [test_sync_does_not_save_shared_single_step.py](../../tests/bugs/netcdf/test_sync_does_not_save_shared_single_step.py).

**Cost.** A program that syncs such a file when it is whole, and then writes more, needs `complete = close`, as one process always did.
