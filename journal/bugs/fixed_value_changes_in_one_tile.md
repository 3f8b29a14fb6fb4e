# fixed_value_changes_in_one_tile

**Found by** a model that tested 0.6.0.

**How it showed.** A leg whose depth had changed in one tile failed if another tile came first.

**Cause.** Only the deciding tile's fixed values were asked about.

**Fix.** A launch that creates tiles with fixed fields again begins a new attempt, unless a reader may be half way through the stream. With such a reader the launch can still fail, and the next succeeds. See [the design](../netcdf-notes.md#tiles).

**Test.** [test_fixed_value_changes_in_one_tile.py](../../tests/bugs/netcdf/test_fixed_value_changes_in_one_tile.py).

**Cost.** One rewind that discards nothing, for each such launch.
