# mean_drops_bytes_unsigned_by_their_range

**Fixed.**

**Found by** a model, working through reports about other tools.

**How it showed.** Signed bytes with a `valid_range` of 0 to 250 had no mean above 127.

**Cause.** Only `_Unsigned` could make an array unsigned. CF lets the range say so too, for bytes and shorts.

**Fix.** The archive gives such an array `_Unsigned`. See [An archive's times, places and signs](../archive-coordinates.md).

**The price.** A folder of means that took an array with only a `valid_max` for signed cannot go on.

**Test.** `tests/bugs/marks/test_mean_drops_bytes_unsigned_by_their_range.py`.
