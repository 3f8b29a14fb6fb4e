# rewind_over_unnoticed_purge

**Found by** a model, testing the operator's tools. It was what remained of [advised_rewind_empties_backup](advised_rewind_empties_backup.md).

**How it showed.** The spill files were purged, and the operator rewound at once, to restore them. A regular export fell before the import. It dropped the
steps from the folder's index, so the import did nothing, and later steps of those numbers replaced their files.

**Cause.** An export guessed what a rewind meant, by whether anything knew of a loss.

**Fix.** It keeps the steps either way, and the operator chooses: see [rewound steps](../rewound-steps.md).

**Test.** `test_rewind_over_unnoticed_purge` in tests/bugs/export.
