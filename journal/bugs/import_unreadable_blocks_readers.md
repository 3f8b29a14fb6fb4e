# import_unreadable_blocks_readers

**Found by** a model, testing backup and upgrade.

**How it showed.** With `--skip-gaps`, a read error left its step filling, so consumers never reached the later ones.

**Cause.** Only `data_lost` made it abort.

**Fix.** Any error that a retry cannot mend does, now that the abort is conditional.

**Test.** `test_import_unreadable_blocks_readers` in tests/bugs/export.

**Cost.** The number is then used, also if the error was a passing one.
