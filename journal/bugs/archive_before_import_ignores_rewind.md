# archive_before_import_ignores_rewind

**Fixed. It kept discarded steps.**

**Found by** a model, testing the archive.

**How it shows.** The next job started its archive, imported and rewound. A discarded step stayed, since its successor was aborted.

**Cause.** The archive judged the still empty stream to be another run's, once and for all.

**Fix.** It judges before each round, and notes nothing of a stream until that has given it a step or a rewind. See [Which rows of an archive
stand](../archive-rows-that-stand.md).

**The price.** None.

**Tests.** `tests/bugs/archive/test_archive_before_import_ignores_rewind.py`.
