# old_archive_loses_time_bounds

**Found by** a model, testing the fixes of the clients and the archive.

**How it showed.** The bounds of old rows turned into bare numbers.

**Cause.** The fix of [mean_averages_time_bounds](mean_averages_time_bounds.md) dropped the attribute through which they
had their units.

**Fix.** Bounds that nothing names get their owner's units and calendar. Such a folder still averages them.

**Test.** `test_old_archive_loses_time_bounds`.

**Cost.** None.
