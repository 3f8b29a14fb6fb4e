# restored_stub_keeps_later_records

**Found by** a model that tested 0.6.0.

**How it showed.** A stub that was put back from a checkpoint had the later records too, so the stream got times twice.

**Cause.** All versions of a stub were equal, and the length came from the notes.

**Fix.** A stub names its place in the notes. An old one has its old length, and an append rewinds as an overwrite does. See [the design](../netcdf-notes.md#stubs).

**Test.** [test_restored_stub_keeps_later_records.py](../../tests/bugs/netcdf/test_restored_stub_keeps_later_records.py).

**Cost.** A small write for each record, and a sync of the stub.
