# move_after_reboot_repeats_released_step

**Found by** a model, testing the operator's tools.

**How it showed.** A consumer released steps after an export. After a reboot, another export and a move, it got them
again with no error, and counted them twice.

**Cause.** The export moved the loss past the steps that its folder had, although their releases were from before.

**Fix.** The record keeps the loss as the cluster had it. Only the exit code allows for the saved steps.

**Test.** `test_move_after_reboot_repeats_released_step`, and the drawn chains of
`test_consumers_hear_of_each_step_that_they_lack`.

**Cost.** Consumers get `data_lost` for those steps, as they would have in the old cluster, even if they had released
none. An export that an earlier release wrote has the narrowed loss.
