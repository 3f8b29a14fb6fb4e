# late_mount_loses_unevicted_steps

**Found by** a model, testing the fix of [purged_flash_never_used_again](purged_flash_never_used_again.md), which caused it.

**How it showed.** Steps were on flash and still in memory. The hosts rebooted, and the nodes started before flash was mounted. Each
recorded a new, empty flash folder at once, and gets gave `data_lost` even after the mount.

**Cause.** A node gave its missing folder up if `status` showed no step with bytes on flash. But a restart cuts a node's spilled bytes to
its evicted ones, until it has seen its files.

**Fix.** It waits until every step that had a put at its first look is released.

**Test.** `test_late_mount_loses_unevicted_steps`.

**Cost.** After flash has really been purged, a node does not spill until those steps are released, even if all of them were only in memory.
`status` would have to say which steps were ever sent to flash to do better.
