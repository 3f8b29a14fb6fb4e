# kept_step_awaits_no_mount

**Found by** a model, fixing [late_mount_loses_kept_step](late_mount_loses_kept_step.md).

**How it showed.** The only step on flash was released, and kept for observers. The hosts rebooted, and the nodes started before flash was mounted.
The step gave `data_lost`, also after the mount, until the nodes were restarted.

**Cause.** Only unreleased steps made a node wait for a missing flash folder. With a new, empty one, its files counted as deleted.

**Fix.** A kept step makes it wait too, so gets are `unavailable` until the mount. Such a step may never be freed, and after a real purge the node
must not go without flash for good. So the step counts only [until something waits for flash](kept_step_blocks_drain.md). A node's record notes whether it has one.

Taking a folder back under a running store would need no such limit. It was not built: the store lists its folder once, and the mount hides whatever was spilled meanwhile.

**Tests.** `test_kept_step_awaits_no_mount`, and `test_late_mount_loses_kept_step` for the limit.

**Cost.** After a real purge, the kept step is `unavailable` and not lost, and nothing is spilled until a put has waited, for up to 30 s. If puts fill memory before
the mount, the kept step gives `data_lost` until a restart after it, as before.
