# older_backup_called_imported

**Found by** a model, testing the fix of [k18_read_only_import_false_gaps](k18_read_only_import_false_gaps.md), which caused it.

**How it showed.** After the import of a later export of the same cluster, an older one was skipped as imported before, with exit code 0.

**Cause.** I took a cluster and its epoch to name one export. They name all of its exports.

**Fix.** The stream's receipt holds only for the steps of the export that began it.

**Test.** `test_older_backup_called_imported` in tests/bugs/export.

**Cost.** None.
