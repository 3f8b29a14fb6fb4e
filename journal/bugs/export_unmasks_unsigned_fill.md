# export_unmasks_unsigned_fill

**Found by** a model, following up leads.

**How it showed.** An export showed a missing value as 65535.

**Cause.** The mark moved to `missing_value` as the signed number, which xarray does not convert.

**Fix.** As for [unsigned_marks_enter_the_mean](unsigned_marks_enter_the_mean.md).

**Test.** `test_export_unmasks_unsigned_fill`.

**Cost.** None.
