# import_calls_lost_step_imported

**Found by** a model, testing the changes to export and import.

**How it showed.** An import into a cluster that had lost the step said "Imported" and exited with 0, and the step stayed lost.

**Cause.** A complete step with the same fingerprint counted as present.

**Fix.** The ledger refuses the import of a step that it has marked lost, with `data_lost` and the advice to rewind. After that rewind the import puts it.

**Test.** `test_import_calls_lost_step_imported` in tests/bugs/export.

**Cost.** None. Until the cluster has marked a step lost, an import still counts it as present.
