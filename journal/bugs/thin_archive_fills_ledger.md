# thin_archive_fills_ledger

**Found by** a model, testing the operator's tools.

**How it showed.** With `--every 5000`, the held steps filled the ledger near step 3,200, and the model waited for ever.

**Cause.** The archive yielded only to a declared step, and a full ledger refuses the declaration.

**Fix.** It also yields when the status says that the ledger is full.

**Test.** `test_thin_archive_fills_ledger`.

**Cost.** None.
