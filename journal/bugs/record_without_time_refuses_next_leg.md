# record_without_time_refuses_next_leg

**Found by** a model that tested 0.6.0.

**How it showed.** A last record with no time made the next leg's refusal advise a rewind to step 0.

**Cause.** Only the last note's time was looked at.

**Fix.** The last note that has a time decides, and the advice is to rewind only the steps after it. See [the design](../netcdf-notes.md#where-a-leg-starts).

**Test.** [test_record_without_time_refuses_next_leg.py](../../tests/bugs/netcdf/test_record_without_time_refuses_next_leg.py).

**Cost.** None.
