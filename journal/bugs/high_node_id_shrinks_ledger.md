# A node with a high id shrank the ledger

**Found by:** a model, testing the store.

**How it showed:** After a fourth node joined as number 100, a step that had fitted got `too_large`.

**Cause:** The loan was divided by the highest id, not by the number of nodes.

**Fix:** The ledger's budget counts the nodes that are not removed. Timeouts and pacing still go by the highest id, which only slows them.

**Test:** `Size.DoesNotDependOnNodeIds` in `tests/unit/core/promise_test.cpp`.

**Cost:** A walk over the nodes for each put of under 4 KiB, and each admission.
