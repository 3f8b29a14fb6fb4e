# restore_takes_listed_steps_for_saved

**Found by** a model, testing the operator's tools.

**How it showed.** Two steps were half filled at a backup, and were then completed and lost. The restore exited with 3,
and the reader missed one with no error.

**Cause.** Every entry of the index counted as saved, even one with no files.

**Fix.** Those count as lost, and the restore's rewind names them to the ledger.

**Test.** `test_restore_takes_listed_steps_for_saved`.

**Cost.** Such a restore exits with 6 in place of 3.
