# failed_import_invents_loss

**Found by** a model, testing import.

**How it showed.** An earlier run's folder was imported by mistake while a model ran. The import put nothing, and exited with 1. The model finished
with fewer steps than the folder had, and its consumers got `data_lost` for a step that this run never had.

**Cause.** [The fix for the steps behind a gap](steps_behind_gap_vanish_untold.md) noted them as missed even if the gap was another run's step.

**Fix.** They are not noted if the import has met a conflict before it brought any step, in a stream that did not begin with this folder.

**Test.** `test_failed_import_invents_loss` and `test_import_that_meets_a_writers_step_tells_of_the_rest`.

**Cost.** If the folder was the right one, and its model had put the first saved step again before the import, only the operator is told of the rest,
and [only by the import](failed_import_fails_later_exports.md).
