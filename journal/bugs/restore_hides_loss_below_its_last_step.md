# restore_hides_loss_below_its_last_step

**Found by** a model, testing the operator's tools.

**How it showed.** Step 3 overtook step 2, and only step 3 was saved. After a restore, no consumer was told that step 2
was lost.

**Cause.** The ledger looked for a gap only past the last restored step.

**Fix.** The restore's rewind names the steps that it lacks. See [restores with gaps](../restores-with-gaps.md).

**Test.** `test_restore_hides_loss_below_its_last_step`.

**Cost.** None.
