# damaged_chunk_blocks_rewind

**Fixed. It stopped the archive.** No release had it.

**Found by** a model, testing the [archive's new rules](../archive-rows-that-stand.md).

**How it shows.** A chunk was cut short, and the rewind that was to make its rows again failed on it.

**Cause.** Setting rows aside must read them.

**Fix.** The damaged file is kept beside the rows that are set aside, and its rows are missing there. Without a fill value they would read as zeros, so the
archive then stops and says what to do.

**The price.** None.

**Tests.** `tests/bugs/archive/test_damaged_chunk_blocks_rewind.py`.
