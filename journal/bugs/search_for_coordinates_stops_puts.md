# search_for_coordinates_stops_puts

**Found by** a model, testing the fixes.

**How it showed.** Rank 1's `start_put` of a Dataset waited for the declaration, and a NumPy array as a step's number
raised `TypeError`.

**Cause.** Every rank looked for coordinates, and kept them under the number as it was given.

**Fix.** Only participant 0 looks, and by the integer.

**Test.** The two in `test_search_for_coordinates_stops_puts.py`.

**Cost.** None.
