# second_reboot_calls_unused_numbers_lost

**Found by** a model, testing the fixes of joined datasets. **It is open.**

**How it showed.** A model numbered its steps 0, 10, 20 and so on, and restarted at its last archived step after each of two reboots. The archive lacked nothing, but the joined dataset
said for good that step 1 was lost. Release 0.6.0 gave all of the steps.

**Cause.** `KeepGapsOfLoss` keeps the first number of the earlier loss's doubtful range, and `LossesOf` lists it as sure, though `gaps.doubted` has it.

**Fix.** None was tried, for lack of time. A doubt must not become a sure loss by age, and one that an archive has settled must stay settled. It has the cause of [the hidden step](second_reboot_hides_a_lost_step_from_a_join.md), and needs the same change.

**Test.** [test_second_reboot_calls_unused_numbers_lost.py](../../tests/bugs/datasets/test_second_reboot_calls_unused_numbers_lost.py). It shows only if the disks knew of step 0's release.
