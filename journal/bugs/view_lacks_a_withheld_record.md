# view_lacks_a_withheld_record

**Found by** a model that tested [the delivery of withheld records](../netcdf-records.md#any-process-can-show-that-the-program-goes-on), before it was released.

**How it showed.** A program closed a file whose last record lacked a variable, and read `sluice:STREAM`. It got one record fewer, with no error.

**Cause.** Only the opening of a file delivered withheld records, and a view returned before that.

**Fix.** A view of a stream first delivers what its own process withholds, and what the launch's other processes withhold of that stream.

**Test.** [test_view_lacks_a_withheld_record.py](../../tests/bugs/netcdf/test_view_lacks_a_withheld_record.py).

**Cost.** Such an opening lists the launch's withheld records.
