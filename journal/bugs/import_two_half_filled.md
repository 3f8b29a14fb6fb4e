# import_two_half_filled

**Found by** a model, testing backup and upgrade.

**How it showed.** With two half-filled last steps the import exited with 6, which the Slurm recipe does not excuse.

**Cause.** Every step after a gap counted as lost.

**Fix.** One that is itself unfinished counts as that.

**Test.** `test_import_two_half_filled` in tests/bugs/export.

**Cost.** None.
