# import_after_model_start_skips_subscriber

**Found by** a model, following the manual as a new user.

**How it showed.** The import came two steps after the model had begun. Its subscriber read 0 to 3, 6 and 7, and ended
cleanly.

**Cause.** An imported subscription skipped the test that a new one gets, of whether a step that it is due has been
freed.

**Fix.** The ledger refuses the import, and names the step and the subscriber. A late import still succeeds while no
such step is gone.

**Test.** `test_import_after_model_start_skips_subscriber`.

**Cost.** `--skip-gaps` is needed to go on.
