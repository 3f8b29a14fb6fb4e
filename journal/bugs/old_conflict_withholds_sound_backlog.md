# old_conflict_withholds_sound_backlog

**Found by** a model, testing these fixes.

**How it showed.** A sound backlog was withheld when a replaced rank woke, long after another rank's repeat had differed. No release had this.

**Cause.** The note of that [contest](unnamed_copies_complete_one_step.md) outlasted its dispute.

**Fix.** A new dispute begins without it.

**Cost.** None.

**Tests.** `test_old_conflict_withholds_sound_backlog`.
