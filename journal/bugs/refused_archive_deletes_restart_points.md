# refused_archive_deletes_restart_points

**Fixed. It lost data at a later rewind.**

**Found by** a model, testing the archive.

**How it shows.** A command with forgotten options was refused, but had already cut the restart points to the usual number.

**Cause.** The folder was tidied before the recipes were compared.

**Fix.** The folder is only read until the command is accepted, and old sums go only after a round has been saved. See [Which rows of an archive
stand](../archive-rows-that-stand.md).

**The price.** None.

**Tests.** `tests/bugs/archive/test_refused_archive_deletes_restart_points.py`.
