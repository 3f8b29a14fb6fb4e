# import_passes_unreadable_steps

**Found by** a model, testing the operator's tools.

**How it showed.** With two of five hosts destroyed, or with the spill files purged, `import` said "Imported", exited with 0, and had restored nothing. A rewind and a regular export there then emptied the backup.

**Cause.** Both trusted the ledger's `lost` mark, which is set only once a loss is proven.

**Fix.** An import reads each step that it finds in the cluster. Asking the ledger for dead holders would have been cheap, but says nothing of files that nobody has missed yet. A rewind counts as the start of a restore if more of a step's holders are absent than the parity covers.

**Test.** `test_import_passes_unreadable_steps`, `test_import_passes_steps_whose_flash_is_gone` and `test_rewind_over_stranded_steps_empties_backup` in tests/bugs/export.

**Cost.** A repeated import reads all that the earlier one put and is still unread. The parts share that.
