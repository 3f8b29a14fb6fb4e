# restore_by_hand_revives_discarded_steps

**Found by** a model, testing the operator's tools.

**How it showed.** A restore refused since the folder lacked a lost step. The manual's way on, a rewind by hand, then
served a step that had been replaced, or aborted.

**Cause.** Only a salvage made the import ask whether a writer had gone on, and an ordinary rewind forgets aborts.

**Fix.** Each rewind notes whether a writer followed it. The manual's way on is now `--restore --skip-gaps`, whose
rewind is a restore's. See [restores with gaps](../restores-with-gaps.md).

**Test.** `test_restore_by_hand_revives_discarded_steps`. One of its cases needed
[a fix of its own](rewind_by_hand_revives_aborted_step.md).

**Cost.** None.
