# restored_state_strands_later_flash

**Found by** a model, checking its record of calls against the promises.

**How it showed.** State folders were restored from a backup beside untouched flash. Later steps' files filled that for good, and nothing said that
those steps were lost.

**Cause.** Files of generations past the ledger's last passed for steps that the node had yet to learn of.

**Fix.** A node that found such files at its start attests them once it has joined, as a client that saw later state does. The streams go in doubt,
those generations are skipped, and the files stay until `forget`.

**Test.** `test_restored_state_strands_later_flash`.

**Cost.** The files count [only until the first step after the salvage](old_flash_puts_next_job_in_doubt.md).

**Since then.** [The folder's history](../flash-history.md) has ended that cost.
