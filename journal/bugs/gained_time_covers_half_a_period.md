# gained_time_covers_half_a_period

**Fixed.** **Found by** a model, testing the coordinates that `--arrays` now takes.

**How it showed.** Release 0.5.0 left a folder of `--arrays ice --mean 4` after steps 4 and 5. This release went on, and dated the mean of steps 4 to 7 at 7 hours, where 6 is right.

**Cause.** The old folder had no time. It gained one at step 6, so that row's time was the mean of only two of its steps.

**Fix.** A folder that an earlier release began gains a coordinate that varies only at the start of a period. The open period has no time, like the rows before it.
Working out the earlier times from the later ones would be a guess. The first try gave 7.5: a round of steps 7 to 9 added the time at 8, and then read it from all three.

**Test.** `test_gained_time_covers_half_a_period`.
