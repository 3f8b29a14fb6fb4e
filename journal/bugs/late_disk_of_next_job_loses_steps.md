# late_disk_of_next_job_loses_steps

**Found by** a model, testing the fixes to recovery.

**How it showed.** A new job's disks were mounted late, and its durable steps gave `data_lost` (also `late_flash_of_next_job_strands_steps`). The fix
of `founding_anew_deletes_returning_flash` had brought this, and no release had it.

**Cause.** The last job's flash folder counted as the node's own only while it was empty. The node copied its spill files there, and so disowned it.

**Fix.** It notes its founding on such a folder before any file goes in.

**Test.** `test_late_disk_of_next_job_loses_steps`.

**Cost.** None.
