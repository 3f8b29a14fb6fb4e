# splinters_stall_needed_step

**Found by** a model, trying to break [the fix for splintered arenas](splintered_arena_lends_no_memory.md).

**How it showed.** Tiny unread steps lay on every page of a nearly empty arena without flash. Another stream's next step
of 160,000 boxes waited until they were released.

**Cause.** The ledger can borrow only whole pages, and none was free. Before that fix the step went on, with a loan that
had no memory behind it.

**Fix.** **Still open.** It needs fragments to be moved together inside the arena, safely against a crash. The earlier
fix stays, since a wait is better than every node passing its limit at once.

**Test.** `test_splinters_stall_needed_step`.

**Cost.** None so far.
