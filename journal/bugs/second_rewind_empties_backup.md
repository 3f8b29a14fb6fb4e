# second_rewind_empties_backup

**Found by** a model, testing the operator's tools.

**How it showed.** After a loss, the model went on from its checkpoint. The operator then rewound further, to restore the lost steps, and a regular export dropped them from the backup before the import.

**Cause.** Only the first rewind after a loss counted as the start of a restore.

**Fix.** Each one that reaches further into the loss does.

**Test.** `test_second_rewind_empties_backup` in tests/bugs/export.

**Cost.** After such a rewind an export to that folder is refused until the import, or the next step.
