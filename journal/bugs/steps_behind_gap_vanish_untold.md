# steps_behind_gap_vanish_untold

**Found by** a model, testing the fixes to recovery.

**How it showed.** An import stopped at an unfinished step. The model put that step and went on, and readers passed the complete steps behind it
with no error.

**Cause.** `StreamImport::Stop` sends no `MissStep` for the steps that follow the gap.

**Fix.** None yet.

**Test.** `test_steps_behind_gap_vanish_untold`.
