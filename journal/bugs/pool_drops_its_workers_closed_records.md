# pool_drops_its_workers_closed_records

**Found by** a model that tested the rule for [short last records](../netcdf-records.md#a-short-last-record-waits).

**How it showed.** A worker of `with multiprocessing.Pool()` closed a file whose last record lacked a variable. The pool ended it with SIGTERM, as it always does. That record was not delivered, and the launch failed. 0.6.0 delivered it.

**Cause.** Only the process that closed such a record can seal it, and SIGTERM there looks just like a time limit.

**Fix.** The closer leaves what the seal needs in the launch's folder, and notes there if SIGTERM ends it. The command's success then delivers the record. After any other death it stays undelivered, and the launch fails. See [the design](../netcdf-records.md#any-process-can-show-that-the-program-goes-on).

**Test.** [test_pool_drops_its_workers_closed_records.py](../../tests/bugs/netcdf/test_pool_drops_its_workers_closed_records.py). Its first test used to pass when the worker's exit outran the signal, so the others raise the signal themselves.

**Cost.** Two small files and at most one more put, for a close with a short record. A pool that ends its workers with SIGKILL still needs `complete = close`.
