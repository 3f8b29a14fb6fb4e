# mean_counts_values_between_valid_ranges

**Found by** a model, testing the fixes.

**How it showed.** 513 K entered a mean whose valid range was 185 to 331 K.

**Cause.** The stored and the decoded reading of the range were joined into one.

**Fix.** They are kept apart.

**Test.** `test_mean_counts_values_between_valid_ranges`.

**Cost.** None.
