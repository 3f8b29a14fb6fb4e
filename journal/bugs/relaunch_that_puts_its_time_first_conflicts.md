# relaunch_that_puts_its_time_first_conflicts

**Found by** a model, testing 0.6.0.

**How it showed.** Such a relaunch under a new name got `conflict`.

**Cause.** The gateway knew a repeat only by its boxes.

**Fix.** A request for room with no boxes names its shared arrays, and is left to the ledger if the step has them all.

**Test.** `test_relaunch_that_puts_its_time_first_conflicts`.

**Cost.** None.
