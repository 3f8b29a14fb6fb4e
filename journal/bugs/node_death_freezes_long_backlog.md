# A node's death stopped a cluster with a long backlog

**Found by:** a model, testing at scale.

**How it showed:** With 28,000 small steps unread, one of five nodes was killed. The rest stopped answering for minutes.

**Cause:** After each rebuilt fragment the keeper walked all steps for the next, and each adoption walked them all to add up a node's flash.

**Fix:** The keeper queues its repairs once an audit, and the ledger keeps each node's flash as a running sum.

**Test:** `Adoption.TakesLessTimeThanThePutsInALongBacklog` in `tests/unit/core/promise_test.cpp` covers the ledger. The keeper's queue was checked
with the script only.

**Cost:** None.
