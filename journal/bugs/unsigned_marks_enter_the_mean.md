# unsigned_marks_enter_the_mean

**Found by** a model, testing the archive.

**How it showed.** With `_Unsigned` and a `_FillValue` of -1, the mean of 10 and a missing value was 132.5.

**Cause.** Elements were read as unsigned, and marks were not.

**Fix.** `AttributesAsRead` brings the marks into the type in which readers see the elements, for sums, archives and
exports alike. No stored element changes.

**Test.** `test_unsigned_marks_enter_the_mean`.

**Cost.** None.
