# reboot_makes_archive_refuse_own_group

**Fixed. It refused a right command.** No release had it.

**Found by** a model, testing the [archive's new rules](../archive-rows-that-stand.md).

**How it shows.** After a reboot, an archive refused the group that had been subscribed for it.

**Cause.** A salvage notes that every group may have read everything.

**Fix.** That does not count as having read.

**The price.** None.

**Tests.** `tests/bugs/archive/test_reboot_makes_archive_refuse_own_group.py`.
