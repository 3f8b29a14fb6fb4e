# older_paused_writer_keeps_rank

**Found by** a model, testing the fix of [stale_close_ends_live_stream](stale_close_ends_live_stream.md), which caused it.

**How it shows.** Two live writers of one rank are paused while a third borrows it and detaches. The older resumes first, and gets the rank. The newer one's close then does
not end the stream while the older lives: 3 runs of 3.

**Cause.** The writer that gets a rank back counts as its newest, and the leader looks for earlier writers only of a rank that is detached.

**Fix.** [Each open fences the rank's earlier writers](../one-owner-and-one-run.md), and `sluice put` takes no rank. No rank is handed back, so nothing has to tell a pause from a death.

**Test.** `test_older_paused_writer_keeps_rank` in tests/bugs/streams: with no third writer, with `sluice put`, and with one that opens and detaches.
