# second_reboot_hides_a_lost_step_from_a_join

**Found by** a model, testing the fixes of joined datasets. **It is open.**

**How it showed.** Step 3 was lost in a reboot, the model went on at 4, and the joined dataset gave `data_lost`. After a second reboot it gave the steps 0, 1, 2, 4, 5 and 6 without a word.

**Cause.** `KeepGapsOfLoss` keeps only the first number of an earlier loss's doubtful range, and the disks' lag puts that at a step which the archive has. `LossesOf` lists that number as surely lost, and the others not at all.

**Fix.** None was tried, for lack of time. An earlier loss should keep its whole range, as doubtful. `spared_before` must then settle only the doubts of the reboot at which it was noted, or it hides the same step.

**Test.** [test_second_reboot_hides_a_lost_step_from_a_join.py](../../tests/bugs/datasets/test_second_reboot_hides_a_lost_step_from_a_join.py). It does not show if the disks happen to know of step 3.
