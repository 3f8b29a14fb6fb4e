# valid_range_of_bytes_stops_extremes

**Found by** a model, testing the clients.

**How it showed.** `sluice archive --max` stopped at the first step of a byte array with a `valid_range`, in every folder. The step held the flags 254
and 255, or had `_Unsigned` and only valid values.

**Cause.** An invalid element is missing in a row of extremes, which needs a mark. The archive ruled out only the step's two extremes, without their
`_Unsigned`, and so chose a number that the step held.

**Fix.** The mark is a number outside the range, if there is a free one. A step may hold it, since that element is missing in any case. A range that
covers the whole type needs no mark.

**Test.** `test_valid_range_of_bytes_stops_extremes.py`, where the steps also hold all 256 bytes.

**Cost.** None. A folder that has a mark keeps it.
