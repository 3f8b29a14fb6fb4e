# worker_ends_with_its_dropped_step

**Found by** a model, testing groups of readers.

**How it showed.** The last worker dropped a step, and its loop ended cleanly although nobody did that step.

**Cause.** A worker is not given a step that it has dropped, and stood by only for steps that others had.

**Fix.** It says which steps it has dropped. If one of those is free for 3 s at the stream's end, it gets `conflict`. Offering the step again would make a failing worker spin. The ledger's pins alone cannot decide this, since a paused worker has lost its pins and still has its steps.

**Cost.** Programs must be linked again. A pool in which no other worker is free in those 3 s gets the error if it does not stand by.

**Tests.** `test_worker_ends_with_its_dropped_step`.
