# export_hides_unfinished_import

**Fixed. It hid a loss.**

**Found by** a model, testing export.

**How it shows.** A job ended before its import did, and exported with exit code 0. The next job's reader skipped the steps that had never come.

**Cause.** The export left out the last declared step since that had no put, although the import had declared it to stand for the rest.

**Fix.** An imported step that is unfinished is saved as a gap, and the export exits with 1. Exit code 3 would not do, since job scripts excuse it. An import
that has declared no step at all still leaves no sign.

**The price.** None.

**Tests.** `tests/bugs/backup/test_export_hides_unfinished_import.py`.
