# early_subscriber_misses_rewind_of_lost_stream

**Found by** a model, checking its record of calls against the promises.

**How it showed.** After a stream was lost whole, a group that subscribed again before the rewind was not told of it, and counted steps twice.

**Cause.** The rewind doubted only groups that had no record, and subscribing had made one.

**Fix.** It doubts the progress of those too.

**Test.** `test_early_subscriber_misses_rewind_of_lost_stream`.

**Cost.** None.
