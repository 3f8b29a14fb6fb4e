# statistics_count_late_missing_values

**Found by** a model, testing missing values.

**How it showed.** Statistics counted the 17th and later values of `missing_value` as data, and `keep_bits` rounded
them.

**Cause.** Each mark costs a pass over the data, so the list was cut off in silence.

**Fix.** Rounding, which spends only the caller's time, takes all. Statistics take 256, which covers every byte, and
refuse more.

**Test.** `test_statistics_count_late_missing_values`.

**Cost.** Nodes of 0.4.0 refuse a request with over 33 marks.
