# export_hides_lost_steps

**Found by** a model, testing backup and upgrade. Duplicates: `export_hides_salvage`.

**How it showed.** After a reboot had lost three steps, export and import both exited with 0, and the consumer read past the gap with no error.

**Cause.** The export listed the steps in the status. A salvage's loss is in the stream's record, which it never saw.

**Fix.** The export saves that record, and exits with 6 while a consumer is still owed the loss. The import restores it, so consumers get `data_lost`
and writers need their rewind, and exits with 6 too. See [the design](../stream-records.md).

**Test.** `test_export_hides_lost_steps` in tests/bugs/export.

**Cost.** An export after any reboot under an open stream exits with 6, even if nothing was lost, since the ledger cannot know. The script puts a step
after the import with no rewind, which is now refused as in the old cluster.
