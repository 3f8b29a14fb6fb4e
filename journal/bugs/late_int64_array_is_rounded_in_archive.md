# late_int64_array_is_rounded_in_archive

**Found by** a model, following up leads.

**How it showed.** Four ids near 2^60, in an array that step 0 lacked, read as one number in xarray. The bytes on disk
were right.

**Cause.** A late integer array got a fill value, and xarray turns every such array into float64.

**Fix.** The archive watches the extremes of 64-bit arrays to which it has given a mark. Once they pass 2^53, it names
the mark in `sluice_missing_value` and not to Zarr. Arrays that 0.4.0 has marked keep their fill value, since their mark
looks like data. See [Marks for integers](../marks-for-integers.md).

**Test.** `test_late_int64_array_is_rounded_in_archive` and `test_large_integers_stay_exact_beside_missing_ones`.

**Cost.** One call for statistics in each step, for each such array. xarray does not mask the missing elements of an
array with such large values.
