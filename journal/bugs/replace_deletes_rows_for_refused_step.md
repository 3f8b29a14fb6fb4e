# replace_deletes_rows_for_refused_step

**Fixed. It lost data.**

**Found by** a model, testing the archive.

**How it shows.** A step of another shape first deleted the rows from its number on, and was then refused.

**Cause.** Rows were taken back before the step was looked at.

**Fix.** The step is tried against the catalog as it would be, and only then are rows set aside. See [Which rows of an archive
stand](../archive-rows-that-stand.md).

**The price.** None.

**Tests.** `tests/bugs/archive/test_replace_deletes_rows_for_refused_step.py`.
