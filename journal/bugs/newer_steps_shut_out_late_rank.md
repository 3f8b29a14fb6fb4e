# Newer steps took a late rank's place in the ledger

**Found by:** a model, testing at scale.

**How it showed:** With analysis lagging, a step with 1,023 of 1,024 seals could not be finished: "the ledger is full", with memory nearly empty.

**Cause:** Admission reserved bytes but no records. The step after an unfinished one could fill the ledger to 15/16, while the unfinished one was held
to 7/8.

**Fix:** An admitted step is promised its records, and every later step counts them as used. Past its promise, a stream's first unfinished step may go
further than any step ahead of it.

**Test:** `Promise.NewerStepsLeaveALateRankItsRecords` in `tests/unit/core/promise_test.cpp`.

**Cost:** Two numbers a step. A backlog that fills the ledger ends up to one step sooner for each stream.
