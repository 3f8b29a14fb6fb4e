# tiles_omit_fixed_variable

**Found by** a model that tested 0.6.0.

**How it showed.** A leg of tiles failed if it did not write a fixed variable that had had values.

**Cause.** A tile put no fill, lest it take the place of a neighbour's values.

**Fix.** It puts fill where no other tile has the same elements. See [the design](../netcdf-notes.md#tiles).

**Test.** `test_only_the_first_leg_of_tiles_has_the_mask` in tests/netcdf/test_tiles.py.

**Cost.** Those fill values travel once for each leg.
