# packed_times_are_compared_raw

**Found by** a model that tested 0.6.0.

**How it showed.** Legs with another `add_offset` were wrongly refused, or wrongly appended.

**Cause.** Times were noted as they are stored.

**Fix.** They are unpacked when they are noted. Against a note of 0.6.0, which has no scale, the stored numbers are still compared. See [the design](../netcdf-notes.md#where-a-leg-starts).

**Test.** [test_packed_times_are_compared_raw.py](../../tests/bugs/netcdf/test_packed_times_are_compared_raw.py).

**Cost.** None.
