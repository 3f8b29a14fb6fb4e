# slow_node_lets_stale_rival_win

**Found by** a model, testing the fix of [stale_rival_outranks_later_history](stale_rival_outranks_later_history.md).

**How it showed.** As that bug, when node 0 started more than 3 s after the others. The new steps on flash were deleted, in 8 of 8 runs.

**Cause.** The later history goes on only if all its living nodes have answered. But the salvage waited only for those of the longer one, which called node 0 dead.

**Fix.** Once it has found the later history, it waits for the living nodes of both.

**Test.** `RivalsTest.TheLongerHistoryDoesNotWinOnceItsFolderHasJoinedTheOther`, with node 0 late.

**Cost.** None.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
