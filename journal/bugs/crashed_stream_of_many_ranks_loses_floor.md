# crashed_stream_of_many_ranks_loses_floor

**Found by** a model, running [the search for needless waits](../searching-for-needless-waits.md).

**How it showed.** A model of thousands of ranks crashed with no step unread. Other streams took all memory at once, and
its restart waited for good.

**Cause.** Its lost writers' records were so large that the ledger made the stream dormant, which ends a floor.

**Fix.** While streams are few, the ledger borrows instead until the floor lapses. That showed a second fault: those
records made a new stream's name get `too_large`, as if there were too many streams. What a large stream has borrowed no
longer counts for that.

**Test.** Seed 6695 in `RoomSearchOfRareSeeds`.

**Cost.** The records stay for as long as the floor. With `--ledger-memory`, or hundreds of streams, such a stream still
goes dormant.
