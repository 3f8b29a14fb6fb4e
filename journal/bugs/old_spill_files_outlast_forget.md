# old_spill_files_outlast_forget

**Found by** a model, testing the fix of [old_flash_puts_next_job_in_doubt](old_flash_puts_next_job_in_doubt.md).

**How it showed.** A host that had died in the last job joins the next one, with its old spill files and no state folder. If the last job had been
through a reboot, those files take flash for the whole job, even after `sluice forget`.

**Cause.** A node keeps the fragments of a generation that the ledger has yet to deal, and these are of a later era than any that it will reach soon.

**Fix.** Once the ledger has heard [the folder's history](../flash-history.md), files of generations that it has yet to deal can only be an old job's.
The next `sluice forget` deletes them.

**Test.** `test_old_spill_files_outlast_forget`.

**Cost.** The node must be running at that `forget`.
