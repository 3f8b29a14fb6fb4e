# restore_after_accepted_loss_ignores_history

**Found by** a model, testing the operator's tools.

**How it showed.** After an accepted loss, a restore exited with 0 and delivered steps that the ledger knew to have been replaced. An
aborted step stopped it with 1.

**Cause.** An accepted loss begins a new founding, and so changes the cluster's name. Its own backup then looked like a stranger's, whose
attempts are not compared.

**Fix.** A stream notes that its record has outlasted the loss. For such a stream the exports and receipts of the given-up foundings count
as the cluster's own. See [a restore across lost history](../restores-across-lost-history.md).

**Test.** tests/bugs/nodes/test_restore_after_accepted_loss_ignores_history.py.

**Cost.** None.
