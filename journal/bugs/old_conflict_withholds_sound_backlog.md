# old_conflict_withholds_sound_backlog

**Found by** a model, testing these fixes.

**How it showed.** A sound backlog was withheld when a replaced rank woke, long after another rank's repeat had differed. No release had this.

**Cause.** The note of that [contest](unnamed_copies_complete_one_step.md) outlasted its dispute.

**Fix.** A new dispute begins without it.

**Cost.** None.

**Tests.** `test_old_conflict_withholds_sound_backlog`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. No step is withheld anew, so its test is gone too.
