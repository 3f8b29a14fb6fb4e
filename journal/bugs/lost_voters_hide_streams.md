# lost_voters_hide_streams

**Found by** a model, testing the ledger.

**How it showed.** All hosts rebooted and every voter lost its disk. A consumer of an acknowledged step got `not_yet`.

**Cause.** A node with no vote wrote its copy of the ledger only when it joined.

**Fix.** Such nodes [take turns to catch up](../withheld-steps.md#nodes-with-no-vote).

**Test.** `WitnessesTest.ANodeWithNoVoteSoonKnowsOfAStreamAndARemoval`, and `test_lost_voters_hide_streams`.

**Cost.** A few snapshots a second over the whole cluster, while entries come due.

A stream from the last two seconds may still be on no disk that is left. It is then [lost whole](../foundings.md), like any that no survivor knows.
The cluster [no longer goes on from such a copy unasked](newest_stream_lost_whole.md).
