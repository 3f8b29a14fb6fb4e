# purged_flash_never_used_again

**Found by** a model, testing the fixes to the commands that delete data.

**How it showed.** A cleaner removed the empty flash folders of a stopped cluster that had one step, in memory. After `up` no node
ever spilled again, and puts stalled.

**Cause.** The fix for unmounted flash decided once, at the start, to wait for the folder, and any unreleased step was reason enough.

**Fix.** A node that waits asks its cluster, on a thread of its own. The first answer with a quorum names the steps that are on any
node's flash. Once those are released, or at once if there are none, it makes a folder under a new name. Steps that are spilled later do
not count, or a busy cluster would keep it waiting for ever. The files at the start cannot decide this, since they may be out of date.

**Tests.** `test_purged_flash_never_used_again`, `test_purged_flash_is_replaced_once_its_steps_are_released`.

**Cost.** A waiting node asks for the status, twice a second at first and every 30 s in the end. If its device is still unmounted then,
the new folder is made under the mount point, as at a start with no steps. `status` shows the old name until the node restarts.

Its test of which steps matter was too narrow: see [late_mount_loses_unevicted_steps](late_mount_loses_unevicted_steps.md).
