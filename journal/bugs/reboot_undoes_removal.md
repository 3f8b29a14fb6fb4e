# reboot_undoes_removal

**Found by** a model, testing the nodes and their recovery.

**How it showed.** `sluice recover --gone` succeeded, the power failed, and the cluster waited for the removed nodes again.

**Cause.** The command returned once the removal was committed, which is in memory.

**Fix.** It waits until the status no longer has the nodes, which is when the removal is on disk. With one survivor nothing can reach two disks, so it
does not wait there.

**Test.** `test_reboot_undoes_removal`.

**Cost.** One write of the ledger.
