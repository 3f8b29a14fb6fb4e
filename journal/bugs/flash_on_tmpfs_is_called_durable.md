# flash_on_tmpfs_is_called_durable

**Found by** a model, following up other testers' suspicions.

**How it showed.** Steps whose flash folder was on a `tmpfs` were called durable, and a reboot lost them.

**Cause.** Nothing asked what a folder was on.

**Fix.** A node reports a state or flash folder that is on a `tmpfs`, a `ramfs` or a RAM disk. No step is then durable, since that node spends the
parity at every reboot, and `status` names the folder. Refusing such folders would stop diskless hosts.

**Test.** `test_flash_on_tmpfs_is_called_durable`.

**Cost.** A script that waits for `durable` there now waits for ever.

**Overlays.** One over a `tmpfs` was still called durable. `statfs` gives only the overlay's own type, the path of its upper layer means nothing inside
a container, and the option `volatile` skips every sync. A container's layer is also deleted with it. So no overlay counts as durable, and `status`
says to use a volume. The test is `test_flash_on_overlay_is_called_durable`.
