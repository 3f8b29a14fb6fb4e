# cdo_takes_fixed_times_for_levels

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** For a file with no unlimited dimension, `cdo timmean` of a view or a converted file averaged nothing, and
exited with 0.

**Cause.** The file is one step, and every field got an unlimited axis `step`, which CDO took for the time.

**Fix.** A step says that its file had no unlimited dimension, and one such step is shown as that file, in [one
layout](../the-models-own-file.md). A step of 0.6.0 is known by its axis of dates.

**Tests.** `tests/bugs/datasets/test_cdo_takes_fixed_times_for_levels.py`.
