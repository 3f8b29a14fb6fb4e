# rewind_without_restart_point_shortens_mean

**Fixed.**

**Found by** a model, reading the manual.

**How it showed.** After a rewind to the evening, a day's mean was that of its evening. Only `step_count` showed it.

**Cause.** The earlier sums were gone, and the period went on without them.

**Fix.** The row is set aside and masked. See [No wrong row stands](../masked-rows.md).

**The price.** None.

**Test.** `tests/bugs/archive/test_masked_rows.py`.
