# late_mount_covers_rebuilt_kept_step

**Found by** a model, testing the fix of [kept_step_awaits_no_mount](kept_step_awaits_no_mount.md).

**How it showed.** Every step is released, and one is kept for observers. A host reboots, and its node starts a few seconds before its flash is mounted. That node never
spills again, and another stream's third or fourth put gets `backpressure` beside 1.1 GiB of free flash: 2 runs of 2. No unreleased step is lost.

**Cause.** The node makes a new folder beneath the mount point, and writes the kept step there. A covered folder is made again only once it is empty, and that step is never freed.

**What was tried.** Waiting for the mount for as long as a kept step exists mends the case in which all nodes restart. It [held up drains](kept_step_awaits_no_mount.md), and was narrowed again.
The case of one host was found after the last change to the code.

**Fix.** [Folders and mounts](../folders-and-mounts.md). A node whose folder is covered goes on in one on the device, and copies its files there.

**Test.** `test_late_mount_covers_rebuilt_kept_step`.
