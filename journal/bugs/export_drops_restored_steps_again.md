# export_drops_restored_steps_again

**Found by** a model, testing the fix of [export_drops_restored_steps](export_drops_restored_steps.md).

**How it showed.** The same loss, if the restore was made by 0.2.0, or read a read-only mount of the folder.

**Cause.** A receipt with no attempt was read as one of attempt 0, and the second kind of restore leaves none.

**Fix.** The stream notes the last attempt in which an import began. If that is later than a saved step's, and the step may be lost, the export leaves the folder alone. It does not keep the step and go on, since the import may have been of another folder.

**Test.** `test_export_drops_restored_steps_again` in tests/bugs/export. The receipt of 0.2.0 was checked with that release's program, and has no test.

**Cost.** One number for each stream.
