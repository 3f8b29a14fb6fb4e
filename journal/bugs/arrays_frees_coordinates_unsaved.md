# arrays_frees_coordinates_unsaved

**Fixed.**

**Found by** a model, using the archive as a climate scientist would.

**How it showed.** `--arrays tas` saved the field, and freed its time, latitudes and longitudes.

**Cause.** The filter went by names alone.

**Fix.** It takes the named arrays' coordinates too. See [An archive's times, places and signs](../archive-coordinates.md).

**The price.** A grid that comes in an earlier step of its own is saved beside the store, and not with `--trust-filters`. As a row, it would have counted in a period.

**Test.** `test_arrays_frees_coordinates_unsaved` and `test_grid_in_a_step_of_its_own_is_saved`.
