# copy_of_stub_dies_with_next_leg

**Found by** a model that tested 0.6.0.

**How it showed.** A copy of a stub could not be opened once the next leg had created the file again.

**Cause.** That deleted the skeleton, which copies share.

**Fix.** A skeleton stays if its file has had a record or fixed values. See [the design](../netcdf-notes.md#stubs).

**Test.** [test_copy_of_stub_dies_with_next_leg.py](../../tests/bugs/netcdf/test_copy_of_stub_dies_with_next_leg.py).

**Cost.** A skeleton on disk for each such file.
