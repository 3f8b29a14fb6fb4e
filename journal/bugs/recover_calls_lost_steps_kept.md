# recover_calls_lost_steps_kept

**Found by** a model, testing the nodes and their recovery.

**How it showed.** With five hosts gone, `sluice recover` listed steps as kept whose records were only on those hosts.

**Cause.** The status judged fragments by who had answered, but pages by who was declared dead, and without a quorum nobody is.

**Fix.** Pages go by who has answered too.

**Test.** `test_recover_calls_lost_steps_kept`.

**Cost.** None.
