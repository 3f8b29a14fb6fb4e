# dropped_step_stays_with_its_worker

**Open.** It delays a step, and loses nothing.

**How it showed.** In seeds 19659 and 27046 at fe4170cf, all workers waited for ever for "another worker" to release a step. Only the first was traced.

**Cause.** A worker dropped a step without releasing it, and the ledger ended its pin. Every host then rebooted before that entry was on disk. The step was on flash, so the salvage kept it, with the pin.
The worker's client was alive and renewed its session, and had no reason to end the pin again. The step goes to another worker once that process ends.

**The missing rule.** A pin from before a salvage holds only if its client asserts it again. A get already restores a pin that has ended, so a salvage could end every worker's pin.
That would deliver each busy worker's step a second time, marked as such. It has not been tried.

`WorkersTest.AStepThatWasDroppedJustBeforeARebootGoesToAnother` is expected to fail.
