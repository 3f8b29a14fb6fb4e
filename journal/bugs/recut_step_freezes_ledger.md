# A step that was cut anew stopped every node

**Found by:** a model, testing the rules.

**How it showed:** A put of 14,000 rows, after a step of 14,000 columns, held every control thread for over 20 s.

**Cause:** Each new box was compared with every box that it met in the shared tiling, also those of other steps.

**Fix:** After the first box that meets any, the put is compared with a temporary index of its own step's puts.

**Test:** `Recutting.TakesAboutAsLongAsTheFirstCut` in `tests/unit/core/promise_test.cpp`.

**Cost:** That index is built once more for each step that is cut anew.
