# replace_mixes_two_jobs_in_one_mean

**Fixed. It gave wrong means.** It was also reported as `late_archive_keeps_discarded_steps`.

**Found by** a model, testing the archive.

**How it shows.** The next job restarted at step 4, and its archive came after steps 4 and 5 were freed. The row was the mean of the old 4 and 5 and the new 6
and 7, with a full count.

**Cause.** The archive replaced rows only from the first step that it got.

**Fix.** The ledger keeps the lowest step that a writer has declared, and the archive replaces from there. See [Which rows of an archive
stand](../archive-rows-that-stand.md).

**The price.** A late archive that had needed no `--replace`, because it missed all repeated steps, now needs it.

**Tests.** `tests/bugs/archive/test_replace_mixes_two_jobs_in_one_mean.py` and `tests/bugs/archive/test_late_archive_keeps_discarded_steps.py`.
