# reboot_hides_import_from_archive

**Found by** a model, testing the operator's tools.

**How it showed.** After an import, a rewind, a reboot and a restore, the archive ignored the rewind, and refused even
with `--replace`.

**Cause.** A stream's image showed its origin only until the next salvage.

**Fix.** It shows an earlier origin too, which a folder uses if it is new to the cluster.

**Test.** `test_reboot_hides_import_from_archive`.

**Cost.** None.
