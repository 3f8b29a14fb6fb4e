# reboot_forgets_new_quota

**Found by** a model, testing recovery.

**How it showed.** An acknowledged quota was gone after a reboot (also `reboot_drops_acknowledged_quota`).

**Cause.** Its entry was due on disk, but the answer did not wait for that.

**Fix.** It waits.

**Test.** `test_reboot_forgets_new_quota`.

**Cost.** One sync for each such command.
