# valid_range_stops_whole_integers

**Found by** a model, testing the fixes.

**How it showed.** An archive of maxima refused integers that all lay in their valid range.

**Cause.** Any valid range counted as missing elements.

**Fix.** The step's extremes decide.

**Test.** The two in `test_valid_range_stops_whole_integers.py`.

**Cost.** One call for statistics for each such array and step.
