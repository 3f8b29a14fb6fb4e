# early_put_behind_grid_is_not_copied

**Found by** a model, testing 0.6.0.

**How it showed.** `wait_copied` stalled, and then failed.

**Cause.** The seal waited for its turn, to know which fixed pieces it must bring.

**Fix.** It is copied at once with the likely ones, and cut again from that copy if need be. [Fixed parts](../fixed-parts.md).

**Test.** `test_early_put_behind_grid_is_not_copied`.

**Cost.** None.
