# mark_past_float32_counts_as_data

**Found by** a model, testing values and precision.

**How it showed.** Land at -1.8e308 in a convertible float32 array entered statistics and means as -3.4e38.

**Cause.** Three readers each worked out the stored mark again, and dropped one that did not fit.

**Fix.** Puts, statistics, Python, exports and archives all ask `NarrowedMark`.

**Test.** `test_mark_past_float32_counts_as_data`.

**Cost.** None.
