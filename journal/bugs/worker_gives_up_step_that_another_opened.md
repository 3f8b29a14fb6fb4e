# worker_gives_up_step_that_another_opened

**Found by** a model, testing the core.

**How it showed.** One worker got `incomplete`. The step completed, and a second worker took it and died. The first gave the step up, which freed it undone.

**Cause.** A group of one rank was never refused a give-up, and workers share one rank.

**Fix.** A worker is refused as a rank of a larger group is.

**Cost.** None.

**Tests.** `test_worker_gives_up_step_that_another_opened`.
