# rewind_by_hand_revives_aborted_step

**Found by** a model, testing the operator's tools.

**How it showed.** After an export, an abort and a rewind by hand, `import --restore` served the aborted step, with exit
code 0.

**Cause.** A requested rewind frees the numbers of aborted steps, and left no trace of the aborts.

**Fix.** The stream's record keeps the last 256 aborts that rewinds have ended, each with its rewind. A saved step that
its first rewind found aborted is a gap. The same commands could also be meant to undo a mistaken abort, so the import
stops and offers both `--skip-gaps` and `--of-attempt`.

**Test.** `test_rewind_by_hand_revives_aborted_step`, and a case of `test_restore_by_hand_revives_discarded_steps`.

**Cost.** A note in the ledger for each such abort. Undoing an abort from a backup needs `--of-attempt`.
