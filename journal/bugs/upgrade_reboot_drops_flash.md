# upgrade_reboot_drops_flash

**Found by** a model, testing backup and upgrade.

**How it showed.** 0.1.0 was stopped, most hosts rebooted, and the new release dropped every step on flash.

**Cause.** That release kept no copy on disk, so the salvage counted every disk as lost.

**Fix.** Steps that had left memory are [withheld](../withheld-steps.md) until the nodes have read their flash. One of which a node has deleted its part
has ended, and the others are kept. A node whose flash is empty counts as a lost disk. Opens meanwhile wait.

**Test.** `test_upgrade_reboot_drops_flash`.

**Cost.** None. Steps that were only copied to flash are still lost, as they were under 0.1.0.
