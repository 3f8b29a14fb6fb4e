# posted_put_adds_record_early

**Found by** a model that tested 0.6.0.

**How it showed.** A routine that posted each field at `ncmpi_inq_dimlen` made 9 steps with holes out of 3 whole records, with exit code 0.

**Cause.** A request for a record was served when it was posted, and left no request behind.

**Fix.** The layer keeps a queue with ids of its own. Values are copied at the post, and count at the wait. See [shared files](../netcdf-records.md#ranks-agree-where-the-real-library-does).

**Test.** [test_posted_put_adds_record_early.py](../../tests/bugs/netcdf/test_posted_put_adds_record_early.py).

**Cost.** A map entry for each request. A put that is never waited for is dropped, and the close gives `NC_EPENDING`, as in PnetCDF.
