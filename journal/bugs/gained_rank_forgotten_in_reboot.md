# gained_rank_forgotten_in_reboot

**Found by** a model, reading the rules for the ledger's copies on disk. Only the missing wait was shown, and not the whole sequence.

**How it would show.** A group grows, its new rank releases a step, and every host reboots within a second. If the restarted model names that rank only after the others have read on, it is not told of the rewind.

**Cause.** A release waited for the disks after a step had named a new group, but not after one had made a group larger.

**Fix.** It waits in both cases.

**Test.** `RebootTest.ARankThatItsGroupHasGainedReleasesOnlyOnceTheDisksKnowIt`.

**Cost.** One sync when a group grows.
