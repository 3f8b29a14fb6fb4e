# export_after_rewind_awaits_finished_import

**Found by** a model, testing the fixes to restores and imports.

**How it showed.** With steps numbered in tens, an export after an import and a rewind said that the import had steps
still to bring.

**Cause.** A regression of `export_hides_import_stopped_at_gap`. The rewind lowered what was owed to its own number, and
the stream's end fell further.

**Fix.** A rewind ends the debt if the stream had got that far.

**Test.** `test_export_after_rewind_awaits_finished_import`.

**Cost.** None.
