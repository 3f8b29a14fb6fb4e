# Backlogs left a new stream no place in the ledger

**Found by:** a model, testing at scale.

**How it showed:** Beside backlogs whose ranks ran ahead, a new stream's put of 128 bytes timed out, with memory empty.

**Cause:** Steps just ahead of an unfinished one could fill the ledger to 15/16, which is exactly where new streams were stopped.

**Fix:** The limits are now in one order: 56/64 for a backlog, 58/64 just ahead, 59/64 for a first unfinished step and 60/64 for a new stream.

**Test:** `Promise.BacklogsLeaveANewStreamItsRecords` in `tests/unit/core/promise_test.cpp`.

**Cost:** Steps just ahead of an unfinished one have a 32nd of the ledger less.
