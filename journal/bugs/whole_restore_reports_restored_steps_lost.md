# whole_restore_reports_restored_steps_lost

**Found by** a model, testing the fixes of import and restore.

**How it showed.** Steps 0, 10 and 20 were restored, and the model went on at 30. Consumers were told that all from step
0 on was lost.

**Cause.** The fix of [restore_hides_loss_of_later_steps](restore_hides_loss_of_later_steps.md) merged the new doubt
with the salvage's, although the restore had ended that.

**Fix.** An earlier loss counts only while it still covers its own first step.

**Test.** `test_whole_restore_reports_restored_steps_lost`.

**Cost.** None.
