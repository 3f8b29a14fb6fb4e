# arrays_frees_coordinates_unsaved

**Fixed.**

**Found by** a model, using the archive as a climate scientist would.

**How it showed.** `--arrays tas` saved the field, and freed its time, latitudes and longitudes.

**Cause.** The filter went by names alone.

**Fix.** It takes the named arrays' coordinates too. See [An archive's times, places and signs](../archive-coordinates.md).

**The price.** Coordinates that come only in steps without a named array are still not taken.

**Test.** `test_arrays_frees_coordinates_unsaved`.
