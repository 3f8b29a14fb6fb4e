# forget_undoes_rivals_ends

**Found by** a model, testing the fix of [true_folders_undo_what_ended_meanwhile](true_folders_undo_what_ended_meanwhile.md).

**How it showed.** On the side with the wrong folders, the operator ran `rewind` and `sluice forget`, and the hosts rebooted. With the true folders the rewound step was back, in 3 of 3 runs.

**Cause.** Only a side that went on without disks ends anything. That was read from its list of the disks that it waits for, which `forget` lets go of.

**Fix.** The ledger keeps the index of the last salvage that missed disks, and nothing clears it. The first fix [inferred that instead](replaced_disks_empty_restored_cluster.md), and was wrong.

**Test.** `RivalsTest.ItStaysEndedIfThatSideHasStoppedWaitingForTheDisks`.

**Cost.** One more field in the ledger.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
