# second_restore_serves_replaced_steps

**Found by** a model, testing the fixes of import and restore.

**How it showed.** A restore stopped at step 2, and the model went on there. After a second reboot, the same backup put
the old steps 2 and 3, and exited with 0.

**Cause.** The fix of [restore_serves_replaced_attempt](restore_serves_replaced_attempt.md) took a restore's rewind to
discard nothing, although it too frees numbers for a writer.

**Fix.** Each past rewind notes where a writer went on after it. A restore's counts from there.

**Test.** `test_second_restore_serves_replaced_steps`.

**Cost.** The first put after a restore waits for the disks. Without that wait, the tester's quick reboot still hid it.
