# leg_without_a_record_hides_its_archives_gap

**Found by** a model, testing the fixes of the netCDF layer.

**How it showed.** A leg's archive failed, and so did its launch. The records died with its cluster. The last leg opened the file, had no further
record, and exited with 0.

**Cause.** The check that an archive has no gap runs at a leg's first record.

**Fix.** **Open.** Nothing was tried. A launch that ends a stream should make that check too.

**Test.** `test_leg_without_a_record_hides_its_archives_gap`, which is expected to fail.

**Cost.** None.
