# aborted_step_ends_keep_newest

**Found by** a model, testing the core.

**How it showed.** A grid was published as step 1 by mistake, aborted, and published as step 0. That was freed as its put was acknowledged.

**Cause.** Any freed step with a higher number counted as newer, even one that had been aborted.

**Fix.** Only a later step that was freed whole counts.

**Cost.** None.

**Tests.** `test_aborted_step_ends_keep_newest`.
