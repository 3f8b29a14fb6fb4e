# returning_archive_repeats_old_rewind

**Found by** a model, testing the archive.

**How it showed.** A job imported a stream, rewound it to step 2, and archived steps 2 to 7. A move to another cluster was given up after the archive
had saved step 8 there. Back in the job's cluster, the archive followed the old rewind again, and the advised `--replace` set aside every row of the
job.

**Cause.** In a stream that began with an import, `EnterStream` took every rewind since that export for new. [The fix for a
return](archive_cannot_return_to_its_cluster.md) had left that branch out.

**Fix.** A log that returns follows only the rewinds since it left.

**Test.** `test_returning_archive_repeats_old_rewind`.

**Cost.** None.
