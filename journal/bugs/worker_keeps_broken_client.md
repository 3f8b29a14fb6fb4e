# worker_keeps_broken_client

**Found by** a model, reading the fix of [no_memory_hangs_or_aborts](no_memory_hangs_or_aborts.md).

**How it showed.** A dask or pool worker that had once run out of memory could read no pickled variable again.

**Cause.** Its cached client takes no more calls after that, and the program cannot reach it to connect again.

**Fix.** Such a failure empties the worker's caches.

**Test.** `test_worker_keeps_broken_client`.

**Cost.** None.
