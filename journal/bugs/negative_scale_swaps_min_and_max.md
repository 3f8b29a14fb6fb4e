# negative_scale_swaps_min_and_max

**Found by** a model, testing the archive.

**How it showed.** With a negative `scale_factor`, `NAME_min` held the maxima and `NAME_max` the minima.

**Cause.** The archive compared stored numbers, and left the scaling to readers.

**Fix.** The comparisons change places for such an array. The catalog records that, and a folder in which 0.4.0 has
swapped them takes no more steps, lest it mix both.

**Test.** `test_negative_scale_swaps_min_and_max`.

**Cost.** Such a run must go on in another folder.
