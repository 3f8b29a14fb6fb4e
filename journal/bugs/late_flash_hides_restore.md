# late_flash_hides_restore

**Found by** the model that fixed [old_flash_puts_next_job_in_doubt](old_flash_puts_next_job_in_doubt.md). **It is open**.

**How it showed.** State folders are restored from a backup, and the flash with the later steps appears only after a new step was declared. Nothing
then says that those steps were lost, unless a client or node from before is still running.

**Cause.** Files of generations that the ledger has yet to deal show a restore only until the first step after the salvage. Later they look like an
earlier job's files, or like those of steps that have ended.

**Fix.** None. Counting such files at any time was tried, and put a healthy next job in doubt. A spill file does not name its founding, and its folder
names only the latest. The number of starts that the flash folder notes may tell the two apart, and was not tried.

**Test.** `test_late_flash_hides_restore`, which is expected to fail.

**Cost.** None.
