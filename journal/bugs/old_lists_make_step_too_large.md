# An earlier step's index lists made a step too large

**Found by:** a model, testing the rules.

**How it showed:** A step of boxes that fitted the empty cluster got `too_large`, also after a rewind.

**Cause:** The last step's tables were added to a verdict that is final.

**Fix:** Only the declared bytes count for it, and room for tables is left out where it could never be had.

**Test:** `Size.IsJudgedWithoutEarlierLists` in `tests/unit/core/promise_test.cpp`.

**Cost:** A step whose own tables do not fit is held when it puts them.
