# fms_edges_are_not_compared

**Found by** a model that tested 0.6.0.

**How it showed.** Two tiles had different values on their shared edge, and one was dropped unseen.

**Cause.** The copy of the tile that came second went nowhere.

**Fix.** Each tile keeps a running digest of each shared stretch, and they are compared at the close. See [the design](../netcdf-notes.md#tiles).

**Test.** [test_fms_edges_are_not_compared.py](../../tests/bugs/netcdf/test_fms_edges_are_not_compared.py).

**Cost.** A small file for each stretch, at each close.
