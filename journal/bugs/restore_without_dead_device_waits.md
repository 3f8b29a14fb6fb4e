# restore_without_dead_device_waits

**Found by** a model, testing the fixes to recovery.

**How it showed.** A backup that was restored in place of dead devices was called absent. The fix of `copy_beneath_mount_discards_durable_steps` had
brought this.

**Cause.** It looks just like a stale copy beneath a mount point, and the count of starts was in a note that the manual does not have restored.

**Fix.** The count goes by `cluster.founded-ID`, which is restored or deleted with a backup.

**Test.** `test_restore_without_dead_device_waits`.

**Cost.** One more small file is written at each start.
