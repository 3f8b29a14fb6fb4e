# mean_counts_values_outside_valid_range

**Found by** a model, testing missing values.

**How it showed.** With a valid range of 0 to 100, the steps 50, -99, 50 and 50 gave a mean of 12.75, which looks valid.

**Cause.** Sums knew only `_FillValue` and `missing_value`.

**Fix.** Values outside the range become marks before they are summed. A range that is misread would blank a whole mean
for good, so three cases count as valid: a range that may be in decoded units, a value that rounding has carried past
its bound, and a range that changes, where each step's own applies. Means drop the three attributes, and all statistics
drop `actual_range`.

**Test.** `test_mean_counts_values_outside_valid_range`, and the test beside it.

**Cost.** Such arrays take a copy and a scalar pass for each step, and xarray reads their integer minima and maxima as
floats.
