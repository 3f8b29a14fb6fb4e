# advised_rewind_leaves_the_arrears

**Found by** a model that tested the new account of written values, before any release had it.

**How it showed.** A restart that was refused for writing only part of a record was refused again after the advised rewind. One that wrote more levels of a box was refused at all.

**Cause.** Nothing lifted the arrears yet, and a set of over 16 runs could only be compared for equality.

**Fix.** A rewind by hand lifts them, and runs are folded into [lattices](../netcdf-records.md#written-values-never-become-fill).

**Test.** [test_advised_rewind_leaves_the_arrears.py](../../tests/bugs/netcdf/test_advised_rewind_leaves_the_arrears.py).

**Cost.** None.
