# missing_large_integers_read_as_data

**Found by** a model, reviewing an earlier fix.

**How it showed.** The missing elements of an archived int64 array with values beyond 2^53 read as a number near
-9.2e18, with exit code 0.

**Cause.** xarray masks by converting to float64, so the archive withheld the mark to keep the values exact, and said so
only in an attribute.

**Fix.** No store can show both, so the archive stops and keeps the step, until it is given `--exact-integers`.

**Test.** `test_missing_large_integers_read_as_data`.

**Cost.** A model with such an array waits until the archive is started with that option.
