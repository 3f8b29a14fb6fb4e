# terminated_workers_records_fill_the_cluster

**Found by** a model that tested [the delivery of withheld records](../netcdf-records.md#any-process-can-show-that-the-program-goes-on), before it was released.

**How it showed.** A script ran one pool after another. Each left a short last record, which could be neither archived nor spilled. A later file waited for room until the launch failed, and all those records were dropped.

**Cause.** After SIGTERM, only the opening of that very file, or the command's success, delivered a record.

**Fix.** A terminated closer also leaves one mark for the whole launch. The next process to open any matching file removes it, and delivers the records of all terminated closers. Those of live ones are left, since they may yet fail.

**Test.** [test_terminated_workers_records_fill_the_cluster.py](../../tests/bugs/netcdf/test_terminated_workers_records_fill_the_cluster.py).

**Cost.** One more system call for each opening. Without the mark, each of a job's ranks would read all the others' records.
