# mput_waits_for_garbage_ids

**Found by** a model that tested 0.6.0.

**How it showed.** `ncmpi_mput_vara_float_all` gave "Invalid nonblocking request ID".

**Cause.** The layer never stored an id, and the `mput` calls hand the driver memory that is not initialised.

**Fix.** The layer keeps a queue with ids of its own. Values are copied at the post, and count at the wait. See [shared files](../netcdf-records.md#ranks-agree-where-the-real-library-does).

**Test.** [test_mput_waits_for_garbage_ids.py](../../tests/bugs/netcdf/test_mput_waits_for_garbage_ids.py).

**Cost.** None.
