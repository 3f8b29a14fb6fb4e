# rewind_loses_some_fixed_arrays

**Found by** the model that built fixed arrays, which noted it as a gap.

**How it showed.** After a rewind, new writers put only some of the fixed arrays, or one rank put none. The steps were complete, and readers got the fill value there.

**Cause.** The ledger had one sum of all fixed values. A new attempt may have any sum, so it refused only a step with no values at all.

**Fix.** An attempt's first step [counts each array's cells and values](../fixed-arrays.md#holes-after-a-rewind), and is refused if it has fewer of both.

**Test.** `test_rewind_loses_some_fixed_arrays`.

**Cost.** Two numbers for each fixed array, in the stream's record and in the commits of that step.
