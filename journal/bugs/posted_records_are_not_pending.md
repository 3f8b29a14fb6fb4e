# posted_records_are_not_pending

**Found by** a model that tested 0.6.0.

**How it showed.** Ranks that waited only if something was pending left rank 0 alone in the collective wait, for ever.

**Cause.** A request for a record was served when it was posted, and left no request behind.

**Fix.** The layer keeps a queue with ids of its own. Values are copied at the post, and count at the wait. See [shared files](../netcdf-records.md#ranks-agree-where-the-real-library-does). It also answers for the count of requests and the use of the attached buffer.

**Test.** [test_posted_records_are_not_pending.py](../../tests/bugs/netcdf/test_posted_records_are_not_pending.py).

**Cost.** None.
