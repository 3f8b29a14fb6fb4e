# A small node's joining stalled a step of many boxes

**Found by:** a model, testing the store.

**How it showed:** 199 of 200 ranks had put 2,500 boxes each on nodes of 400 MiB, when one of 64 MiB joined. The last rank got `backpressure` for
ever, and the new node took 76 MiB.

**Cause:** The ledger's budget is the smallest node's, and a join lowered it at once, below what was in use.

**Fix:** A smaller node joins only if its share and what it can lend hold the records, with those foreseen for unfinished steps. The loan is set to
match. Otherwise the node deletes its files and exits with the reason. Holding it back was rejected, since it would keep a ledger that is larger than
its memory meanwhile. A member that returns is never refused, or a cluster that restarts with less memory could not release its steps.

**Test:** `Size.OfANodeThatJoinsLeavesAFillingStepItsRecords`, and `test_small_node_joining_stalls_step` in `tests/bugs/room/test_ledger_room.py`.

**Cost:** The node learns this from the ledger, so it holds that for a moment. Its arena is lent first.
