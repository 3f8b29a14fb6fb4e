# pressure_ends_wait_for_mount

**Found by** a model, fixing [kept_step_awaits_no_mount](kept_step_awaits_no_mount.md), of which it is the rest.

**How it showed.** Nodes start before their flash is mounted, and it holds only a released step that is kept for observers. If puts or a drain then need flash, the nodes stop
waiting, and that step gives `data_lost`. A restart after the mount brings it back.

**Cause.** Flash that is not mounted looks like flash that was purged, and a kept step may never be freed.

**What was tried.** The first fix let a drain wait for the mount too. After a real purge, that drain never ended.

**Fix.** [Folders and mounts](../folders-and-mounts.md). While the device is not mounted, nothing ends the wait. If it is mounted, puts get a new folder, and the old one is still awaited.
A drain waits too. After a purge past the parity it needs a restart with `--discard`, which `status` says.

**Test.** `test_pressure_ends_wait_for_mount`, and `test_a_drain_waits_for_a_kept_step_on_unmounted_devices`.
