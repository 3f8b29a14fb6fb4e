# unwanted_steps_fill_archives_disk

**Open.** **Found by** a model, testing [the fix that saves those steps](mistyped_every_frees_first_steps.md).

**How it showed.** A right `--every` filled a small disk with the steps before its first multiple. The archive exited, and the model waited.

**Cause.** Those steps are saved whole while the cluster is short of room.

**What was done.** The error now advises `--trust-filters`. And the saved steps are deleted before the first multiple is written, since they would otherwise have stopped that run too.

**Why it stays.** With no room in the cluster or on the disk, going on means freeing steps unsaved, which is the loss that the fix prevents. Saving only the chosen arrays would make it rarer, and was not tried.

**Tests.** `test_saved_steps_make_way_for_the_first_multiple`, and `test_unwanted_steps_fill_archives_disk`, which is expected to fail.
