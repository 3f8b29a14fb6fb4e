# import_calls_step_folder_damaged

**Found by** a model, testing the operator's tools.

**How it showed.** `import --from saved/STREAM/STEP` called a sound file damaged, and exited with 6.

**Cause.** A step's record has the same name as the export's.

**Fix.** If the file is a step's, the import says so.

**Test.** `test_import_calls_step_folder_damaged` in tests/bugs/export.

**Cost.** None.
