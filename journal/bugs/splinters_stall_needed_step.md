# splinters_stall_needed_step

**Found by** a model, trying to break [the fix for splintered arenas](splintered_arena_lends_no_memory.md).

**How it showed.** Tiny unread steps lay on every page of a nearly empty arena without flash. Another stream's next step
of 160,000 boxes waited until they were released.

**Cause.** The ledger can borrow only whole pages, and none was free.

**Fix.** While something waits for a loan and a 64th of an arena is splintered, the node moves its highest records into
its lowest holes, 2 MiB at a turn. A copy is verified and published before the original is withdrawn. A kill between the
two leaves one name twice, and recovery already kept one of such a pair. Records that are being read stay where they
are. Moving them whenever an arena is splintered would cost ordinary runs, since two streams' fragments of 64 KiB
already splinter about 3%.

**Test.** `test_splinters_stall_needed_step`, `ArenaTest.RecordsAreMovedTogetherButNoDamagedOrPinnedOne` and
`ArenaCrashTest.NorDoesOneWhileRecordsAreMovedTogether`.

**Cost.** Those fragments are copied once more. A node that is killed in the middle of a move verifies its whole arena
before it serves. Directories of meshes do not make a node move anything.
