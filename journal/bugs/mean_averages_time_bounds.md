# mean_averages_time_bounds

**Found by** a model, working through reports about other tools.

**How it showed.** A daily mean of hourly steps said that it covered 11:30 to 12:30.

**Cause.** Every array got the same statistic, and every attribute was copied, whatever it said about another array.

**Fix.** An array of intervals that another names as its `bounds` or `climatology` gets the span of its steps in place
of their mean. Dropping the attribute alone would have left a misleading `time_bnds`, which tools also find by name.
Minima and maxima drop the attribute, and so does a variable whose bounds the store lacks or 0.4.0 has averaged.

**Test.** `test_mean_averages_time_bounds` and `test_bounds_span_the_period`.

**Cost.** None.
