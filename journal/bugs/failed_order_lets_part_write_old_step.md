# failed_order_lets_part_write_old_step

**Fixed. It gave a wrong value.**

**Found by** a model, testing the archive.

**How it shows.** The sync of an order failed after part 1 had seen it. Part 0 went on, and part 1 wrote a discarded step over the new one.

**Cause.** Only a new process waited for the other parts to stop.

**Fix.** Every recovery begins by withdrawing the order and taking each part's lock. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** None.

**Tests.** `tests/bugs/archive/test_failed_order_lets_part_write_old_step.py`.
