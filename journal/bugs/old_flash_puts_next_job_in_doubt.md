# old_flash_puts_next_job_in_doubt

**Found by** a model, testing the fixes to recovery.

**How it showed.** A host that had died in the last job joined the next one, with its old spill files. The healthy cluster put every stream in
doubt, and its model got `data_lost`.

**Cause.** `Keeper::AttestWhatWasFound` takes any generation past the ledger's last for a later history, although each founding counts them anew.

**Fix.** Such files count only between a salvage and the next step's declaration, when the streams are in doubt anyway. So a restore that is noticed later than that, or that needed no salvage, still leaves its later files.

**Test.** `test_old_flash_puts_next_job_in_doubt`.

**Cost.** None.

**Since then.** [The folder's history](../flash-history.md) has ended that cost.
