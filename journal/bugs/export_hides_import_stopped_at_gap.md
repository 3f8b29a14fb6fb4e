# export_hides_import_stopped_at_gap

**Found by** a model, testing the fixes to backups.

**How it showed.** An import stopped at a damaged step. The next export exited with 0, so a script would delete the old
folder, which had the only copy of the later steps.

**Cause.** The export looked only for a step that an import had begun.

**Fix.** An import tells the ledger how far it means to get. An export fails until the stream is there, has been
rewound, or has been imported with `--skip-gaps`.

**Test.** `test_export_hides_import_stopped_at_gap`.

**Cost.** One number for each stream. If a model has put later steps meanwhile, the export passes, since it could
otherwise never succeed once the folder is gone.
