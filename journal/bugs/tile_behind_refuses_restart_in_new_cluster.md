# tile_behind_refuses_restart_in_new_cluster

**Found by** a model that tested 0.6.0.

**How it showed.** A restart of tiles in a new cluster was refused if the tile that was behind came first.

**Cause.** The stream's end came from tile 0's notes, and only the old cluster knew that its last step was unfinished.

**Fix.** In a new cluster one tile reads the notes of all. A step that any lacks is unfinished. See [the design](../netcdf-notes.md#tiles).

**Test.** [test_tile_behind_refuses_restart_in_new_cluster.py](../../tests/bugs/netcdf/test_tile_behind_refuses_restart_in_new_cluster.py).

**Cost.** One reading of every tile's notes for each new cluster.
