# rolling_reboot_strands_flash

**Found by** a model, with mounts that arrive under running nodes.

**How it showed.** Two hosts rebooted in turn, each once `status` said protected, and started their nodes before `--flash-dir` was mounted. Gets stayed `unavailable`,
even after a reboot with every device mounted in time.

**Cause.** While parity covered it, a node gave up its folder, and rebuilt into a new one beneath the mount point. Once that was covered, it waited for it, and never looked
at the true one.

**Fix.** [Folders and mounts](../folders-and-mounts.md). No folder is made while the recorded mount point is bare, and `status` then does not say protected. A start joins all the node's folders.

**Test.** `test_rolling_reboot_strands_flash`. It reboots the second host regardless.
