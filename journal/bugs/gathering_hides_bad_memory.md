# gathering_hides_bad_memory

**Found by** a model, reading the fix of [damaged_memory_stays_protected](damaged_memory_stays_protected.md).

**How it showed.** Only in the store's own test. A node that moved records together for a loan dropped a damaged one, but did not check the rest of
its memory, as it does when a reader meets one.

**Cause.** `MoveDown` did not note the sign of bad memory.

**Fix.** It does.

**Test.** `ArenaTest.RecordsAreMovedTogetherButNoDamagedOrPinnedOne`. It was not tried on real processes.

**Cost.** One pass over the node's memory after such a find.
