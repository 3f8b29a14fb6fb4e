# import_full_backlog

**Found by** a model, testing backup and upgrade.

**How it showed.** A backlog that began at step 3 did not fit in a cluster like the one that had held it.

**Cause.** The new cluster kept room for step 2, not knowing that it had been freed.

**Fix.** The record has the freed numbers.

**Test.** `test_import_full_backlog` in tests/bugs/export.

**Cost.** None.
