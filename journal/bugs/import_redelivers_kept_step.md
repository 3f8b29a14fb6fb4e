# import_redelivers_kept_step

**Found by** a model, testing backup and upgrade.

**How it showed.** A waiting consumer got a `keep_newest` step again that it had released before the export.

**Cause.** Such a step was put first, and released afterwards.

**Fix.** Releases come with the declaration.

**Test.** `test_import_redelivers_kept_step` in tests/bugs/export.

**Cost.** None.
