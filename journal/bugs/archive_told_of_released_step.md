# archive_told_of_released_step

**Fixed.** **Found by** a model, testing release 0.6.0.

**How it showed.** After a reboot, an archive that had every step of a closed stream exited with 6, "lost from step 0". The steps that were lost were
waiting only for another group.

**Cause.** A salvage noted one first step in doubt for all groups.

**Fix.** It also notes, for each group, the first dropped step that the group still held, or else the stream's end. If the stream was closed and the group held
none, it is told nothing, and gets the end although the salvage has reopened the stream for the others. It still hears of the rewind by which their
steps are put again. A second reboot keeps these notes. They are made only if the disks vouch for the ledger, and the stream was put in order.
A step that waits for a subscriber counts as every group's, so that somebody is told of it. A release that had not reached the disks is unknown.

An old test, `test_move_after_reboot_repeats_released_step`, found a hole in the first form of this. An export from before the release brought the step
back, and the group got it again untold. So a group that is dealt a lost step again is told from there.

**Test.** `test_archive_told_of_released_step.py`, with running and new readers of three groups.

**Cost.** A note for each such group.
