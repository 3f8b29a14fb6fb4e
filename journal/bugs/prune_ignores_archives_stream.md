# prune_ignores_archives_stream

**Found by** a model, reading the operator's tools.

**How it showed.** `sluice prune other --from out` pruned the archive of the stream `s`, and exited with 0. That deletes its sums and the rows set aside.

**Cause.** The command passed the names on only for an export.

**Fix.** `PruneArchive` refuses any name but its stream's, before it deletes anything.

**Test.** `test_prune_ignores_archives_stream`.

**Cost.** None.
