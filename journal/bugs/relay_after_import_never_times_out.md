# relay_after_import_never_times_out

**Found by** a model, trying other projects' bug reports.

**How it showed.** A stage that passed on an imported step's declaration got one participant and a timeout of 357 days, so its own step opened half
filled.

**Cause.** The import declared the step in its own way, and readers saw that.

**Fix.** The export saves the whole declaration. The ledger keeps the three fields that the importer replaces, and shows them to readers. See [the
design](../stream-records.md).

**Test.** `test_relay_after_import_never_times_out` in tests/bugs/export.

**Cost.** About 80 bytes of each step's record. Exports of 0.2.0 never had those fields.
