# lagging_script_called_late

Also `catching_up_rank_stays_late`.

**Found by** a model, testing the fixes of the fill timeout.

**How it showed.** A rank was several steps behind the others, and put one a second. A reader got `incomplete` for each step, a moment after that
rank had put the one before. It took a script, or a program's rank that had been late once.

**Cause.** The leader excuses only a lasting writer, and only for a step that has not yet expired.

**Fix.** A rank's seal restarts the next unfinished step, if that lacks it and no lost rank. That hides no dead rank: the same rank's put of that
step would restart it anyway, and a lost rank is reported whatever the step's clock says.

**Test.** The scenario `a_rank_that_is_behind_has_its_timeout_for_each_step`.

**Cost.** One look-up for each seal. Steps further ahead still show `incomplete` until the rank nears them, to a reader that opens them by number.
