# splintered_arena_lends_no_memory

**Found by** a model, testing the nodes' limits.

**How it showed.** Two streams' small puts alternated in the arenas, and one was released. A backlog's records then
borrowed that room, and nodes of 128 MiB took 152.

**Cause.** An arena lent any free granules of 256 bytes, but the system takes back only whole pages.

**Fix.** An arena lends only whole pages, and keeps count of its free bytes that lie in others. A node reports those
whenever they have changed by a 64th of its arena, and the ledger does not borrow them. Puts still use them. Moving
fragments together [came later](splinters_stall_needed_step.md).

**Test.** `test_splintered_arena_lends_no_memory` and `ExtentAllocatorTest.TakesOnlyWholePagesAndAllThatItCounts`.

**Cost.** Records may wait beside memory that is free but splintered. Pages are taken to have 4 KiB, and the ledger
hears of a change a quarter of a second late.
