# deserted_skip_is_told_late

**Found by** a model, testing the limits.

**How it showed.** A monitor with `max_lag` died with steps 0 and 1 open, and a put took the room of step 0. After its restart, step 1 listed no skip,
and only a later step did. Release 0.6.0 skipped neither.

**Cause.** Skips are bound to a step when it is first handed out, and an older step can now be skipped after that.

**Fix.** **Open.** Nothing was tried.

**Test.** `test_deserted_skip_is_told_late`, which is expected to fail.

**Cost.** None.
