# skip_gaps_stops_at_damaged_copy

**Found by** a model, testing the fixes to backups.

**How it showed.** One damaged copy kept `--restore --skip-gaps` from restoring the steps before it. After a salvage it
was aborted, so that consumers passed it with no error.

**Cause.** Only a step that the index lacked could become a gap of a restore.

**Fix.** A damaged copy of a step that the cluster cannot give counts as one that the folder lacks. The import never
declares it, since that would end the news of its loss.

**Test.** `test_skip_gaps_stops_at_damaged_copy`.

**Cost.** With `--skip-gaps`, a restore reads all copies once before it rewinds.
