# slow_stand_in_needs_no_note

**Found by** a model, tracing a failure of `test_true_folders_do_not_end_wait_for_note` with one slow disk.

**How it showed.** As [read_only_notes_revive_released_step](read_only_notes_revive_released_step.md), in 3 runs of 3, if the second spare folder was on a slow disk: a released step was served again.

**Cause.** The second node voted at once, but joined only when its disk had an id. Meanwhile the first spare was the only one, needed no note, and reported its copy.
After the second had joined, that report made the first one count. The second was then the only one too.

**Fix.** While only notes can show the new disks, no entry counts as being on disk unless the last of their joins does. A node that reports so far knows that it needs its note.

**Test.** `test_slow_stand_in_needs_no_note`.

**Cost.** None beyond that of the first fix.
