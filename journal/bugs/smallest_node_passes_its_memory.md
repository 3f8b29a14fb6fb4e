# smallest_node_passes_its_memory

**Open.**

**Found by** `history.commands`, once. A node reached 67,551,232 resident bytes under a `--memory` of 67,108,864.

**Cause.** Not shown. `ShareMemory` counts neither the 3.1 MiB in which nodes unpack, nor the 2 to 4 MiB in which they rebuild for others. It cannot simply take those from the arena, whose size stored data fixes.

**Test.** The history check's `nodes_keep_within_their_memory`, which is unchanged, and fails when this shows.
