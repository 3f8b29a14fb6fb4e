# pnetcdf_file_of_one_rank_is_no_tile

**Found by** a model that tested 0.6.0.

**How it showed.** Each close failed with "several ranks share it".

**Cause.** Any communicator made a shared file.

**Fix.** A tile with one rank keeps all its variables whole, and leaves as any tile does.

**Test.** [test_pnetcdf_file_of_one_rank_is_no_tile.py](../../tests/bugs/netcdf/test_pnetcdf_file_of_one_rank_is_no_tile.py).

**Cost.** One more copy of each value, for such tiles.
