# failed_restart_forgets_steps

**Found by** a model, testing the operator's commands.

**How it showed.** A stopped job was restarted, found no quorum, and was stopped again. Its records then named no step, so a new run on
other hosts replaced the key.

**Cause.** A stop wrote down the node's ledger, and one that had heard from no leader had only its older copy on disk.

**Fix.** A process whose ledger never advanced keeps what the last record said, also that it did not stop in good order. Every stop adds the
newest generation in the store.

**Tests.** `test_failed_restart_forgets_steps`.

**Cost.** None.
