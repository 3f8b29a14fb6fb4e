# Evicting many steps stopped every node

**Found by:** a model, testing the store.

**How it showed:** When a large step needed the room of 20,000 small ones on flash, all calls stopped for 7 to 14 s.

**Cause:** Each victim was found by a walk over all steps, within one ledger entry.

**Fix:** The victims are sorted once for each entry.

**Test:** `Eviction.OfManyStepsTakesLessTimeThanPuttingThem` in `tests/unit/core/promise_test.cpp`.

**Cost:** None.
