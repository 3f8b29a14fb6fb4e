# aborted_step_hides_loss_from_observers

**Found by** a model, testing the fixes to recovery.

**How it showed.** If a later step had been aborted, observers got a clean end after a reboot had lost the step that was kept for them. The fix of
`reboot_loses_finished_kept_stream` had brought this, and no release had it.

**Cause.** The lost step had to be the stream's highest.

**Fix.** It counts unless a later one has been released, which is the rule by which it was kept.

**Test.** `test_aborted_step_hides_loss_from_observers`.

**Cost.** None.
