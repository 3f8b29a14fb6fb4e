# rewind_to_missing_steps_doubles_their_period

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** One day had two rows, of 20 and 4 steps.

**Cause.** If a short period's sums were gone, its later steps began another row.

**Fix.** The short row is set aside, and the period gets one masked row, as after any rewind to before the restart points. A test
that expected two rows now expects that.

**Tests.** `tests/bugs/datasets/test_rewind_to_missing_steps_doubles_their_period.py`.
