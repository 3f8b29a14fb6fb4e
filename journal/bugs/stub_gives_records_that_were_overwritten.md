# stub_gives_records_that_were_overwritten

**Found by** a model that tested 0.6.0.

**How it showed.** A stub gave a first job's values for records that a second job had overwritten without reaching the archive.

**Cause.** All of an archive's rows counted as the notes' if its cluster and attempt were those of the last note.

**Fix.** A row is read only if it has the noted fingerprint. The legs that led there are now refused at their first record. See [the design](../netcdf-notes.md#stubs).

**Test.** [test_stub_gives_records_that_were_overwritten.py](../../tests/bugs/netcdf/test_stub_gives_records_that_were_overwritten.py). It replaces the one that was found, whose legs no longer succeed unasked.

**Cost.** Eight bytes in each grant and each note.
