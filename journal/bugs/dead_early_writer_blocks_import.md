# dead_early_writer_blocks_import

**Found by** a model, testing the fixes to backups.

**How it showed.** A model had opened its writer before the import, and was killed. The import stayed refused, even
after `sluice close`.

**Cause.** The guard counted dead writers too.

**Fix.** Only a live writer of an open stream counts. A record of a later attempt makes the stream forget its writers,
as a rewind does.

**Test.** `test_dead_early_writer_blocks_import`.

**Cost.** None.
