# imported_give_up_hits_new_step

**Found by** a model, testing the changes to export and import.

**How it showed.** After a move, the model put a step whole whose number had been half filled and given up. One rank read it, and the other got `incomplete`.

**Cause.** The stream's record carried the give-up of a step that the import leaves out.

**Fix.** The import drops a give-up from the record unless its step is freed or was saved complete.

**Test.** `test_imported_give_up_hits_new_step` in tests/bugs/export.

**Cost.** None.
