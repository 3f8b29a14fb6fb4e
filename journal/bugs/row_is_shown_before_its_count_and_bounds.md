# row_is_shown_before_its_count_and_bounds

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** After a kill, a row had a `step_count` of 0, and its converted file stayed so.

**Cause.** The file that readers took the count of rows from was written beside the counts and bounds.

**Fix.** They go by `.zmetadata`, which is written last. A masked row's counts come from the log. [The
reasons](../whole-rows-and-joins.md) have a page.

**Tests.** `tests/bugs/datasets/test_row_is_shown_before_its_count_and_bounds.py`.
