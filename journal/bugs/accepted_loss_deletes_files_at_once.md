# accepted_loss_deletes_files_at_once

**Found by** a model, testing recovery.

**How it showed.** `recover --accept-loss` deleted the lost steps' spill files at once, though the manual kept them until `sluice forget`.

**Cause.** Only consent in advance kept files. An operator was taken to have looked.

**Fix.** Every accepted loss keeps its files and sets the old copies of the ledger aside. So does a ledger that finds that it was put back in time.

**Test.** `test_accepted_loss_deletes_files_at_once`, and `AcceptedLossTest`.

**Cost.** An operator must run `sluice forget` to regain the flash. `sluice status` says so.
