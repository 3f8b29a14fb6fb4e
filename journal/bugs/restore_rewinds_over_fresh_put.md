# restore_rewinds_over_fresh_put

**Found by** a model, testing the operator's tools.

**How it showed.** A put that was acknowledged between a restore's last look and its rewind was discarded.

**Cause.** The rewind did not depend on what had been seen.

**Fix.** It carries the index of that look, and the ledger refuses it if the stream has been written since.

**Test.** `test_restore_rewinds_over_fresh_put` aims at the gap by time. `Restore.IsRefusedIfAPutCameSinceItsLook`
cannot miss it.

**Cost.** None.
