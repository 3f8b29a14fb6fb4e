# restore_recipe_drops_saved_step

**Found by** a model, testing the operator's tools.

**How it showed.** Step 2 was saved, and released out of turn. After another export and a loss, the restore said that
the folder lacked it. A rewind by hand then made the consumer discard its result for good.

**Cause.** An export dropped a freed step from its index, though the files stayed.

**Fix.** The index keeps such steps in a list of their own. A restore counts on them, and puts back those that its rewind
has made due again. See [restores with gaps](../restores-with-gaps.md).

**Test.** `test_restore_recipe_drops_saved_step`.

**Cost.** The index grows by an entry for each step whose files the folder keeps.
