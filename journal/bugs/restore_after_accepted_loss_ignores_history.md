# restore_after_accepted_loss_ignores_history

**Open.**

**Found by** a model, testing the operator's tools.

**How it shows.** After an accepted loss, a restore exits with 0 and delivers steps that the ledger knows to have been replaced. An aborted step stops it with 1.

**Cause.** An accepted loss begins a new founding, and so changes the cluster's name. Its own backup then looks like a stranger's, whose attempts are not compared.

**What would fix it.** A stream must note that its record has outlasted the loss. For such a stream the given-up foundings' exports and receipts are the cluster's own.

**Test.** tests/bugs/nodes/test_restore_after_accepted_loss_ignores_history.py, which is expected to fail.
