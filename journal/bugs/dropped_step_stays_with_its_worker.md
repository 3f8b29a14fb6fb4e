# dropped_step_stays_with_its_worker

**Found by** the simulator.

**How it showed.** In seeds 19659 and 27046 at fe4170cf, all workers waited for ever for "another worker" to release a step. Only the first was traced.

**Cause.** A worker dropped a step without releasing it, and the ledger ended its pin. Every host then rebooted before that entry was on disk. The step was on flash, so the salvage kept it, with the pin.
The worker's client was alive and renewed its session, and had no reason to end the pin again. The step goes to another worker once that process ends.

**Fix.** [A pin lasts only while its client lists it](abandoned_next_keeps_step_from_workers.md). Ending every worker's pin at a salvage would have delivered each busy worker's step a second time.

**Tests.** `WorkersTest.AStepThatWasDroppedJustBeforeARebootGoesToAnother`.
