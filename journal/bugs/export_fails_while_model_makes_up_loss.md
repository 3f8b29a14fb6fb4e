# export_fails_while_model_makes_up_loss

**Found by** a model, testing the fixes to restores and imports.

**How it showed.** Exports exited with 6 while the model was putting the lost steps again, as advised.

**Cause.** A regression of `move_after_restore_hides_loss`. Every step on the list of missing ones counted.

**Fix.** They count only until a writer goes on. The list still moves with the stream, so a step that it skips is
reported.

**Test.** `test_export_fails_while_model_makes_up_loss`.

**Cost.** None.
