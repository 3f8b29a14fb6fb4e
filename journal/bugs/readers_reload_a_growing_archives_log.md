# readers_reload_a_growing_archives_log

**Fixed.** **Found by** a model, by growing one thing at a time.

**How it showed.** Each read of a growing archive parsed its whole log, twice.

**Cause.** Any change of the log's record caused a full load, under a lock.

**Fix.** A reader parses only the new lines. [The reasons](../whole-rows-and-joins.md) have a page.

**Tests.** `tests/bugs/datasets/test_readers_reload_a_growing_archives_log.py`.
