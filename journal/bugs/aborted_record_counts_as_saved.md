# aborted_record_counts_as_saved

**Found by** a model that tested 0.6.0.

**How it showed.** After `sluice abort` had freed an undelivered record, the restart counted it, and appended behind it.

**Cause.** The note was dropped only if its step was live or beyond the stream's end, which counts aborted steps.

**Fix.** A note with no answer holds only if the cluster says that its step was complete. See [the design](../netcdf-notes.md#where-a-leg-starts).

**Test.** [test_aborted_record_counts_as_saved.py](../../tests/bugs/netcdf/test_aborted_record_counts_as_saved.py).

**Cost.** None.
