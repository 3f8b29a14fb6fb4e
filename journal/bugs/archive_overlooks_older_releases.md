# archive_overlooks_older_releases

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** An archive lacked a step that another had released, and exited with 0.

**Cause.** The stream keeps only 16 runs of an archive's releases, and 0.5.0 kept none. A step without a note passed for nobody's.

**Fix.** A step that it lacks is one that it may have missed, if it lies before the oldest noted release of another folder, or if
the group reached it before any note. A field in the ledger would be more exact, but changes what each group is charged.

**Cost.** A model that names the group in only some steps may get that error once, with no step missed.

**Tests.** `tests/bugs/datasets/test_archive_overlooks_older_releases.py`.
