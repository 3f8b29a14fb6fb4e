# restore_calls_released_steps_lost

**Found by** a model, testing the fixes to backups.

**How it showed.** A whole backup gave exit code 6 and `data_lost`, if steps had been released in the second before both
the export and a reboot.

**Cause.** The folder knew of those releases and the disks did not, but only the disks were asked.

**Fix.** If the saved record is from the very epoch and life that the loss ended, the ledger takes its freed steps below
the restore's rewind as freed, and moves the loss past them. A record of an earlier attempt proves nothing, since a
writer may have used those numbers again.

**Test.** `test_restore_calls_released_steps_lost` and `test_backups_releases_count_only_in_their_attempt`.

**Cost.** A field in the import's command, and two more calls for each restored stream.
