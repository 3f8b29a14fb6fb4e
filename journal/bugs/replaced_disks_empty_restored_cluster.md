# replaced_disks_empty_restored_cluster

**Found by** a model, testing the first fix of [forget_undoes_rivals_ends](forget_undoes_rivals_ends.md), which caused it.

**How it showed.** After a backup, two disks were replaced in turn and steps were released. The backup was put back, a node returned with the later ledger, and the restored steps were deleted.

**Cause.** That fix took a history to have gone on without disks if it knew other disks, and if the two had vouched since different eras. The restored side's own doubt made the second true.

**Fix.** The ledger records that a salvage missed disks, and nothing is inferred.

**Test.** `RivalsTest.AHistoryThatOnlyReplacedItsDisksEndsNoStepOfABackup`.

**Cost.** One more field in the ledger.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
