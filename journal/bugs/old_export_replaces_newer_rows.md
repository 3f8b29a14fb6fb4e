# old_export_replaces_newer_rows

**Fixed. It lost data.** It was also reported as `requeued_job_import_truncates_archive`.

**Found by** a model, testing the archive.

**How it shows.** Job 2 imported job 1's export, rewound, archived steps 4 to 9 and died. Job 3 imported the same export. Its discarded steps 4 and 5 replaced
all of job 2's.

**Cause.** With `--replace`, any step whose number the log had with another fingerprint counted as the model's restart.

**Fix.** A stream's image says which steps were imported, and those never replace a row. The log remembers, for each export that it has met, from which step on
that has been discarded. Such steps, and those of an export of an earlier attempt that differ from the log, are named and left out. Other imported steps that
differ are refused. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** To replace a row by an imported step, one must now rewind to it.

**Tests.** `tests/bugs/archive/test_old_export_replaces_newer_rows.py` and `tests/bugs/archive/test_requeued_job_import_truncates_archive.py`.
