# move_after_restore_hides_loss

**Found by** a model, testing the operator's tools.

**How it showed.** A restore lacked the last two steps, and the job then ended. Export and import exited with 0, and the
reader got steps 0 to 3, 6 and 7, and a clean end.

**Cause.** The restore's rewind ended the loss, and the notes that could raise it again were not in the stream's
exported record. It was a gap in the fix for `restore_hides_loss_of_later_steps`.

**Fix.** The record has them, with the steps that are known to be gone, and both commands exit with 6. See [restores
with gaps](../restores-with-gaps.md).

**Test.** `test_move_after_restore_hides_loss`.

**Cost.** None.
