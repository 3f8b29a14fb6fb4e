# newest_stream_lost_whole

**How it showed.** All hosts rebooted, and every voter lost its disk, within about 2 s of a stream's first writer. The cluster went on from a copy that did not know the stream, and its readers got `not_yet` for ever.

**Fix.** Nothing that is left knows of the stream, so nobody can be told of it by name. But the cluster [no longer goes on unasked](../missing-disks.md). Readers get `unavailable` with the missing
folders, and `sluice recover --accept-loss` tells the operator that the newest streams are forgotten.

**Test.** `test_lost_voters_hide_streams`.
