# keep_open_import_does_not_fit

**Found by** a model, testing the changes to export and import.

**How it showed.** With `--keep-open`, a backlog did not fit a cluster like the one that had held it.

**Cause.** A stream that had been closed was now open, so room was kept for its next steps.

**Fix.** A stream claims no room while its newest step came by an import, none is unfinished, and no writer is open. An import that has more to bring
always has an unfinished step, so streams that go side by side keep their claims.

**Test.** `test_keep_open_import_does_not_fit` in tests/bugs/export.

**Cost.** An imported stream that was open also has no claim until its model opens a writer or declares a step.
