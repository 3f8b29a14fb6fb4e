# old_flash_doubts_closed_streams_at_reboot

**Found by** a model, testing the fix of [old_flash_puts_next_job_in_doubt](old_flash_puts_next_job_in_doubt.md).

**How it showed.** A host that had died in the last job joined the next one, with its old spill files. The last job had been through a reboot. At this
job's own reboot, the readers of a closed and released stream got `data_lost`.

**Cause.** The files' generations were past all that the new founding had dealt, so just after a salvage they counted as a later history.

**Fix.** A flash folder that passes to an unrelated founding with files in it is marked so, and its files never count as a sign of a restore.

**Test.** `test_old_flash_doubts_closed_streams_at_reboot`.

**Since then.** [The folder's history](../flash-history.md) has taken the place of that mark, and the files no longer [keep their
room](old_spill_files_outlast_forget.md).
