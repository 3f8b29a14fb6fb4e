# paused_archive_writes_late

**Found by** a model, reviewing an earlier fix.

**How it showed.** Where locks do not span hosts, an archive that was paused inside a write went on after its successor
had finished. It cut off chunks and the log, and put old metadata back.

**Cause.** It checked its lease between rounds, and both processes wrote to the same files and drafts.

**Fix.** See [the fence](../archive-rows-that-stand.md#the-fence).

**Test.** `test_paused_archive_writes_late` and `test_paused_part_writes_late`.

**Cost.** Each start copies the log and the chunks that are still growing, and each file that is written takes up to
three reads of a small one.
