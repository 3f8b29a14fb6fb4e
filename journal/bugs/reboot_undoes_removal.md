# reboot_undoes_removal

**Found by** a model, testing the nodes and their recovery.

**How it showed.** `sluice recover --gone` succeeded, the power failed, and the cluster waited for the removed nodes again.

**Cause.** The command returned once the removal was committed, which is in memory.

**Fix.** It waits until the status no longer has the nodes, which is when the removal is on disk. It does not wait where [too few hosts or racks are
left](last_rack_cannot_give_up_the_others.md) for anything to last.

**Test.** `test_reboot_undoes_removal`.

**Cost.** One write of the ledger.
