# late_flash_hides_restore

**Found by** the model that fixed [old_flash_puts_next_job_in_doubt](old_flash_puts_next_job_in_doubt.md).

**How it showed.** State folders are restored from a backup, and the flash with the later steps appears only after a new step was declared. Nothing
then says that those steps were lost, unless a client or node from before is still running.

**Cause.** Files of generations that the ledger has yet to deal show a restore only until the first step after the salvage. Later they look like an
earlier job's files, or like those of steps that have ended.

**Fix.** [The folder names its history](../flash-history.md), and one that the ledger has not passed shows a restore whenever it appears. Counting
the files' generations at any time was tried first, and put a healthy next job in doubt.

**Tests.** `test_late_flash_hides_restore`, also with so many new steps that the generations show nothing, and `test_restore_is_told_once`.

**Cost.** Flash that was last used by release 0.5.0 names no history, and still shows a restore only until the first step.
