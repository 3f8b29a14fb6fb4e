# rewind_shows_rows_as_step_zero

**Fixed. It showed wrong numbers.**

**Found by** a model, testing the archive.

**How it shows.** While rows were being taken back, their coordinate read 0.

**Cause.** The chunk of numbers was padded with zeros before the metadata hid those rows.

**Fix.** Numbers past the last row are left as they were. Writing the metadata first would not do, since a recovery does not know whether the store shrinks or
grows. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** One more read of a small file in each round.

**Tests.** `tests/bugs/archive/test_rewind_shows_rows_as_step_zero.py`.
