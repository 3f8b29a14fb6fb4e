# old_release_frees_brought_step

**Found by** a model, testing the fix of [stale_survivor_destroys_steps](stale_survivor_destroys_steps.md), which caused it.

**How it showed.** A script released a step of the old attempt while the ledger lacked the rewind. The true folders brought the new attempt's step, and it was freed unread.

**Cause.** The noted release had the salvage's epoch, which is above that of every step that is brought.

**Fix.** Such a release counts only if the brought history does not show its consumer behind that step's attempt. A noted abort counts only for its own attempt, which no test shows.

**Test.** `test_old_release_frees_brought_step`.

**Cost.** A consumer whose reading of the new attempt reached no disk gets that step again.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
