# returning_archive_ignores_exported_rewind

**Found by** a model, testing the operator's tools.

**How it showed.** An archive that was unsubscribed during a rewind, and returned in the next job, kept the discarded
steps.

**Cause.** It looked for what its group was owed only among the present groups.

**Fix.** It looks among those that have left too.

**Test.** `test_returning_archive_ignores_exported_rewind`.

**Cost.** None.
