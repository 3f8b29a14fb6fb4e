# k23_election_restarts_timeout

**Found by** a model, testing the known issues.

**How it showed.** With a fill timeout of 12 s, `incomplete` came after 21 s if the leader crashed meanwhile, and never if leaders kept
restarting.

**Cause.** The clocks lived only in the leader.

**Fix.** The leader tells the voters the clocks that have run for over a second, and a new one goes on with them. See [the
clocks](../fill-clocks.md).

**Test.** `FillTimeout.ReportsARankThatNeverCame` and `ReportsADeadRankWhileAnotherGoesOnPutting`, under four faults of the leader. The
`Spares` tests run the same faults against live ranks.

**Cost.** A small message to each voter four times a second. A new leader blames nobody for its first 2 s.
