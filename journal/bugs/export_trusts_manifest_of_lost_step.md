# export_trusts_manifest_of_lost_step

**Found by** a model, following other testers' leads.

**How it showed.** The cluster had lost a step whose saved copy lacked a chunk. The repeat exited with 0, and the import with 6.

**Cause.** For a lost step only the manifest was read.

**Fix.** Its chunks are checked against the manifest's checksums. So are those of a step whose fragments are lost.

**Test.** `test_export_trusts_manifest_of_lost_step` in tests/bugs/export.

**Cost.** None.
