# monitor_frees_backlog_of_0_4

**Found by** a model, testing the operator's tools.

**How it showed.** Steps that had waited for a subscriber under 0.4.0 were freed unread when they were imported beside a
monitor.

**Cause.** An import learns of the wait from a list in the stream's record, which 0.4.0 did not have.

**Fix.** An export fills the list from the steps. In an older export, a step waits if it has no group. Filling it in the
migration was tried first, but made a full ledger grow.

**Test.** `test_monitor_frees_backlog_of_0_4`.

**Cost.** None.
