# late_state_mount_overwrites_flash

**Found by** a model, with mounts that arrive under running nodes.

**How it showed.** All hosts rebooted, and their nodes started a few seconds before the disk with `--state-dir` was mounted. Another stream then spilled, and the nodes were
restarted. 20 to 22 of the 22 steps on flash were gone.

**Cause.** A node made a flash folder of the usual name beneath the mount point, and reached it by its path. After the mount it wrote into the true folder, counting its
files from 1. Equal names were replaced, and the next start deleted one of each two files with the same number.

**Fix.** [Folders and mounts](../folders-and-mounts.md). Folders and files have random names, each open checks that the path leads to the open folder, and files may share a number.

**Test.** `test_late_state_mount_overwrites_flash`, and `FlashTest.FilesThatShareANumberAreAllKept`.
