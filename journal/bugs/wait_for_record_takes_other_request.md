# wait_for_record_takes_other_request

**Found by** a model that tested 0.6.0.

**How it showed.** A wait for a record's request also took a fixed variable's, whose own wait then failed.

**Cause.** The list went to the real driver as it was. PnetCDF takes a list that is as long as its queue for the whole queue.

**Fix.** The real driver hears only of its own ids, and the layer applies that shortcut to the queue that the program sees.

**Test.** [test_wait_for_record_takes_other_request.py](../../tests/bugs/netcdf/test_wait_for_record_takes_other_request.py).

**Cost.** None.
