# stub_lacks_record_that_was_passed_over

**Found by** a model that tested 0.6.0.

**How it showed.** The stub of MITgcm's next leg could not give its first record.

**Cause.** That record's step has the last file's note.

**Fix.** The stub's place in the notes says which step its first record is. See [the design](../netcdf-notes.md#stubs).

**Test.** `test_a_stub_gives_the_record_that_was_passed_over` in tests/netcdf/test_tiles.py.

**Cost.** None.
