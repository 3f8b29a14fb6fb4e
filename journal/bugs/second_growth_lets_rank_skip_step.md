# second_growth_lets_rank_skip_step

**Found by** a model, testing the fix of [slow_successor_of_old_rank_skips_step](slow_successor_of_old_rank_skips_step.md).

**How it showed.** A group has grown once, and has caught up. When it grows again, an old rank releases a step of the backlog and stops, as the manual asks. The larger job's other ranks finish that step before this rank's successor has made a call. The step is freed with that rank's new part unread, and nobody gets an error.

**Cause.** `Resizing::gone_on` still has the ranks that went on after the first growth, so `NoteReleaseByOldJob` counts their releases at once. `SetRanks` clears it only if some rank had already released a step that is resized.

**Fix.** Every growth clears it.

**Cost.** None.

**Test.** `test_second_growth_lets_rank_skip_step`.
