# dead_tile_blocks_the_others

**Found by** a model that tested 0.6.0.

**How it showed.** After a tile was killed while it decided, the retried leg waited for 30 minutes and failed.

**Cause.** A speaker was elected by `mkdir`, and nobody could take its place.

**Fix.** Any tile may speak, and the first whole word stands. A lock, which ends with its process, only spares the others the work. See [the design](../netcdf-notes.md#tiles).

**Test.** [test_dead_tile_blocks_the_others.py](../../tests/bugs/netcdf/test_dead_tile_blocks_the_others.py).

**Cost.** None.
