# k12_told_twice_after_reboot

**Found by** a model, testing the known ways to lose data.

**How it showed.** While the nodes' folders were full, a consumer confirmed a rewind and read on. After a reboot it was told again, and discarded results that never came again.

**Cause.** Only releases waited for a confirmation to reach the disks.

**Fix.** The confirmation itself waits, and so does each new reader of the stream, which may be the successor of one that was killed meanwhile.

**Test.** `RebootTest.AConsumerReadsOnOnlyOnceItsConfirmationIsOnDisk`.

**Cost.** The wait for one sync moves from the first release after a rewind to the first open.
