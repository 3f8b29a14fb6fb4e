# drain_outruns_disk_copies

**Found by** a model, following up other testers' leads.

**How it showed.** Two of six nodes were drained while the others' own folders were full. Both drains exited with 0 and `status`
said protected. After a reboot the salvage waited for the drained nodes, and then kept no step, as they had lost their disks.

**Cause.** A node deleted its files, and `drain` returned, as soon as the removal was committed in memory. Every copy of the
ledger on disk still placed fragments on it.

**Fix.** A removed node goes on running, and stays in `status` as draining, until its removal is on disk. `protected` waits until
the last death, removal and move of a spilled fragment are on disk. Waiting for all that is due would seldom hold on a busy
ledger.

**Tests.** `FlashMovesTest.ADrainedNodeStaysUntilItsRemovalIsOnDisk` and `ADrainedNodeLeavesOnceTheDisksWorkAgain`.

**Cost.** `drain` and `remove` take one more sync of the ledger's copies, and do not end while those folders are full.
