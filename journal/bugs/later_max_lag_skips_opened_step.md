# later_max_lag_skips_opened_step

**Found by** the simulator, in seeds 30028197 and 42010172.

**How it showed.** A subscriber with no `max_lag` opened a step on flash, and every host lost power. It then asked for a `max_lag`, and was told that
it had skipped that step. Its ranks could so see different steps.

**Cause.** An open of such a step waited for the disks only if the group could skip at that time. The salvage lost any other.

**Fix.** Every subscriber's first open of a step on flash waits. The other choice was never to skip a step that a salvage has kept. A monitor could
then not shed its backlog after a reboot.

**Test.** `SubscriptionsTest.AStepThatWasOpenAtARebootIsNotSkippedUnderLaterTerms`. The seeds' histories had shifted by the time of the fix.

**Cost.** A subscriber that reads from flash waits for the disks twice a step, where only its release did. While the disks fail, it opens no such step.
