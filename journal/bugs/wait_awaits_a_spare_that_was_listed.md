# wait_awaits_a_spare_that_was_listed

**Found by** a model, testing the fixes of recovery.

**How it showed.** `sluice wait` waited for a dead joiner, though puts worked. No release had this.

**Cause.** As in [listed_joiners_block_a_new_founding](listed_joiners_block_a_new_founding.md).

**Fix.** The same.

**Test.** `test_wait_awaits_a_spare_that_was_listed`.

**Cost.** None.
