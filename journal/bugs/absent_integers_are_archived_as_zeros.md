# absent_integers_are_archived_as_zeros

**Found by** a model, testing the archive.

**How it showed.** An integer array that was in the first step, but not in every step, read as zeros where it was
absent. So did its minima and maxima. Only `NAME_step_count` told.

**Cause.** The first step alone decided whether the array got a fill value.

**Fix.** It gets one when a step first lacks it. See [Marks for integers](../marks-for-integers.md).

**Test.** `test_absent_integers_are_archived_as_zeros`, and tests/bugs/archive/test_missing_integers.py.
`test_dataset_keeps_its_meaning` had demanded the zeros, and now demands NaN.

**Cost.** xarray reads such an array as floats from then on. An array of bytes that uses every candidate for the mark
stops the archive.
