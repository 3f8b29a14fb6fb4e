# steps_behind_gap_vanish_untold

**Found by** a model, testing the fixes to recovery.

**How it showed.** An import stopped at an unfinished step. The model put that step and went on, and readers passed the complete steps behind it with
no error.

**Cause.** `StreamImport::Stop` sent no `MissStep` for the steps that follow the gap.

**Fix.** It sends one for each, but for those that the cluster has ended, or that a rewind has discarded. A later import, a writer's step of that
number, or a rewind ends such a gap.

**Test.** `test_steps_behind_gap_vanish_untold` and `test_steps_behind_gap_that_come_or_are_rewound_are_not_lost`.

**Cost.** A command of the ledger for each step that is left out.
