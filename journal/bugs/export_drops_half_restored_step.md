# export_drops_half_restored_step

**Found by** a model, testing the fix of [export_drops_restored_steps](export_drops_restored_steps.md), which caused it.

**How it showed.** A restore in parts lost a part in its last step. A regular export then replaced that step in the index by an unfinished one.

**Cause.** The receipt is written before the step is whole, and the export took it for a finished restore.

**Fix.** The check for a restore comes before the receipts are read. A saved step also stays while an import of that very step is under way.

**Test.** `test_export_drops_half_restored_step` in tests/bugs/export.

**Cost.** None.
