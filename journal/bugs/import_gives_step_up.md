# import_gives_step_up

**Found by** a model, following other testers' leads.

**How it showed.** Into a stream with a lost producer, the import of a step that 16,383 ranks had released gave it up for the one that had not.

**Cause.** The importer released as each consumer would. The lost rank made the step expire after 500 ms, and the next release gave it up.

**Fix.** One command declares the step with its releases, which give nothing up. The stream's lost writers are not missed in an imported step.

**Test.** `test_import_gives_step_up` in tests/bugs/export.

**Cost.** None.
