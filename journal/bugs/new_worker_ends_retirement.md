# new_worker_ends_retirement

**Found by** a model, testing the core.

**How it showed.** An operator retired a pool of broken workers. Its supervisor started one more, and the group stalled the model again.

**Cause.** Every worker subscribes, and subscribing ends a retirement.

**Fix.** A worker that joins a group of workers changes nothing.

**Cost.** Such a worker gets `aborted` until somebody subscribes the group again.

**Tests.** `test_new_worker_ends_retirement`.
