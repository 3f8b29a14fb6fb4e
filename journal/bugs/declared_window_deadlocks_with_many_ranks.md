# declared_window_deadlocks_with_many_ranks

**Found by** a model, testing admission under pressure.

**How it showed.** A model of 4,096 ranks that declared eight open steps waited for ever at the fourth, in a cluster
that was nine tenths empty.

**Cause.** Only two steps of a stream could borrow for their records, and an open step's catalog never left the ledger.

**Fix.** Any needed step may borrow. If it cannot, its stream's open steps give up their catalogs, which then take
turns. So no window is refused for its records. See [the loans' page](../loans.md).

**Test.** `test_declared_window_deadlocks_with_many_ranks`, which no longer accepts a refusal.

**Cost.** None.
