# full_ledger_shuts_out_late_rank

**Found by** the simulator, in seeds 42072435 and 42079604. **It is open**.

**How it showed.** With a ledger of 64 KiB that could not grow, a restarted rank could not open its writer: `backpressure` said that the ledger was
full. Its step was the oldest, so nothing was freed, and all ranks waited. Readers were told that the step was incomplete. Nothing was lost.

**Cause.** `MakeRoomForWriter` lets an awaited rank borrow, but not use the room that is kept for the oldest step. Both seeds had a drain and lists of
points that changed at each step. What took the ledger past its budget was not traced.

**Fix.** None. One try on real nodes, with the least `--ledger-memory` of 6 MiB and 8,040 other writers, did not show it.

**Test.** `simulator.full_ledger_shuts_out_late_rank`, which is skipped while its seed fails so. The seed showed it at aabbf3b2. Later changes have shifted
its history, even with the same workload (`--whole-puts`), so it now passes. That is no sign of a fix.

**Cost.** None.
