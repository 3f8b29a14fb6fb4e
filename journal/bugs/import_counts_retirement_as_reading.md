# import_counts_retirement_as_reading

**Found by** a model, testing the operator's tools.

**How it showed.** After an import, a group that had read nothing was told of a rewind.

**Cause.** Every exported release counted as progress, also a retired rank's.

**Fix.** Where the stream has taken the export's record, only that counts.

**Test.** `test_import_counts_retirement_as_reading`.

**Cost.** None.
