# true_folders_do_not_end_wait_for_note

**Found by** a model, testing the fixes to recovery.

**How it showed.** With a read-only cluster file, two nodes that had once started without their volumes held up every call that waits for the disks,
also once they had them again. The fix of `read_only_notes_revive_released_step` had brought this, and no release had it.

**Cause.** The return to the true disk counted as one more replacement.

**Fix.** The ledger remembers the disk that its copies still count on, and a return to that needs no note.

**Test.** `test_true_folders_do_not_end_wait_for_note`.

**Cost.** None.
