# A full ledger refused the subscriber that would have emptied it

**Found by:** the simulator, at seeds 24011 and 4623 of ad47a3eb.

**How it showed:** `subscribe` got `the ledger has no room for group` for ever, and the steps that filled the ledger could be freed only by that group.
In seed 24011, two steps waited for their first subscriber. In both seeds, a group that held a step was changing its terms.

**Cause:** A subscription that added anything had to fit within the budget. But a stream's oldest step may use all of it, and one at a time may go
past it: seed 24011 had 51,938 bytes of 49,152. A waiting step kept room for its part of a group, but nothing kept room for the group's own record.

**Fix:** Pins could already pass the budget, since only reading frees anything. Now so can a subscription without which some step cannot be freed. It
may pass by half of the ledger's own budget. That is more than the third that a step may overdraw, and leaves the other half to pins.

Keeping room for the group's record in each waiting step was rejected: it shortens every such backlog, and does nothing for a group that grows.
Letting every subscription pass was rejected too, since groups that free nothing could then hold the ledger past its budget for good.

**Test:** `FullLedger.TakesTheSubscriberThatStepsWaitFor` and `LetsAGroupThatHoldsStepsRestartWithMoreRanks` in `tests/unit/core/full_ledger_test.cpp`.
The two `Refuses*` tests there hold the limits.

**Cost:** The ledger may be past its budget until those steps are released. The allowance has a bound, as memory does: each rank past 256 costs about
5 bytes in each waiting step, so a group of thousands of ranks can still be refused behind a backlog that has filled the ledger. It must then
subscribe with fewer ranks, or some steps must be aborted.
