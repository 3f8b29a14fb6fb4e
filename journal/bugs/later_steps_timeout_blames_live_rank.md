# later_steps_timeout_blames_live_rank

**Found by** a model, testing writers.

**How it showed.** A step with a fill timeout of 600 s was called incomplete after the 2 s of the next step.

**Cause.** Every lease went by the newest step's timeout, and a lost rank made every step that lacked it overdue.

**Fix.** A writer is lost after the shortest timeout of the newest step and those that lack it. It is late for each step only after that step's own.

**Cost.** None.

**Tests.** `test_later_steps_timeout_blames_live_rank`.
