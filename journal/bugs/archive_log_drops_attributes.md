# archive_log_drops_attributes

**Found by** a model, testing the archive.

**How it showed.** Such attributes were logged as `null`.

**Cause.** JSON has no such numbers.

**Fix.** The log spells them as texts, as Zarr does for fill values. A step that has attributes and no array still gets
no line.

**Test.** `test_archive_log_drops_attributes`.

**Cost.** None.
