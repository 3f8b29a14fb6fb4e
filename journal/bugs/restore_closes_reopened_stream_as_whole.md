# restore_closes_reopened_stream_as_whole

**Found by** a model, testing the operator's tools.

**How it showed.** A model reopened an exported stream, and all hosts rebooted within a second of its puts. The restore
closed the stream, and the reader ended cleanly without those steps.

**Cause.** The folder's word that the stream was closed outranked the disks' later word that it was open.

**Fix.** Such a stream stays open and in doubt, and the import says so. Closing it gives its consumers `data_lost`.

**Test.** `test_restore_closes_reopened_stream_as_whole`.

**Cost.** That also holds for a stream that was imported with `--keep-open` and has had no later step, since the two
look alike.
