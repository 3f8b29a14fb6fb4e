# two_salvagers_never_end

**Found by** a model, testing the fix of [salvage_from_stale_copy](salvage_from_stale_copy.md), which caused it.

**How it showed.** A voter was stopped and declared dead, and the other hosts rebooted. It started, with its log, while they were salvaging.
The cluster never came up.

**Cause.** The first node took it for a bystander, and so never gave way to its longer log. Both coordinated, and each ballot undid the other's grants.

**Fix.** A member that is asked to renounce by a longer log, or an equal one with a lower id, stays out of a salvage as it already did of a refounding.
That needs no roster, so it also covers a removed node.

**Test.** `WitnessesTest.ADeadVoterThatBringsItsLogToASalvageTakesItOver`.

**Cost.** If that coordinator dies, the next begins 0.7 s later.
