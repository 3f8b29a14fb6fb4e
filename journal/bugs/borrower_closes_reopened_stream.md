# borrower_closes_reopened_stream

**Found by** a model, testing the fix of [stale_close_ends_live_stream](stale_close_ends_live_stream.md). It is older than that fix.

**How it showed.** A model opened a closed stream, and computed. `sluice put` repeated an old put on its rank. Readers got `end_of_stream`, and missed the model's steps.

**Cause.** The borrower's detach counted every earlier writer of the rank as gone, so it was the last of those that had reopened the stream.

**Fix.** A displaced writer stays among them until it ends, or the leader finds it silent. If it is heard, it gets the rank back.

**Test.** `ReopenedRank`, in `shared_ranks_test.cpp`.

**Cost.** If such a writer was killed, the stream closes again about 2 s later than before. One that is only paused for those 2 s passes for dead.
