# move_hides_step_lost_past_parity

**Found by** a model, testing the operator's tools.

**How it showed.** A step that was lost past the parity was missing after a move, and readers passed it with no error.
So they did if a saved step was damaged or deleted.

**Cause.** An import told only its operator of a step that it could not bring. Its number was free, or it was aborted.

**Fix.** The import names each such step to the ledger, in `MissStep`, which replaces `AbortImport`. It joins the
stream's [gaps](../restores-with-gaps.md#one-record-of-gaps).

**Test.** `test_move_hides_step_lost_past_parity`, and the drawn chains of
`test_consumers_hear_of_each_step_that_they_lack`.

**Cost.** After `--skip-gaps`, each consumer gets `data_lost` once, even one that had released the step.
