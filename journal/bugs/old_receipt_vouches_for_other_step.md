# old_receipt_vouches_for_other_step

**Found by** a model, testing a fix of [import_cannot_be_repeated_after_upgrade](import_cannot_be_repeated_after_upgrade.md), which caused it.

**How it showed.** An import said "Imported" of a model's step that had other bytes, and added the export's releases to it. The step was then freed unread: 6 runs of 6.

**Cause.** A receipt of 0.2.0 names only the cluster file's id, which every founding from that file shares. And `forget` starts a name at attempt 0 again.

**Fix.** That fix was taken back.

**Test.** `test_old_receipt_vouches_for_other_step` in tests/bugs/export.

**Cost.** That repeat is refused again, and the manual gives the way out.
