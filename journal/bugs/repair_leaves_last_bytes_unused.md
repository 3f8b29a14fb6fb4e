# repair_leaves_last_bytes_unused

**Found by** the simulator, in seed 42062111. **It is open**.

**How it showed.** A node was lost for good while readers held their steps. Two evicted steps stayed unprotected, though nodes with full flash had 5,632 to 6,656 bytes
of memory free, and the fragments had 2,560 and 3,072. Nothing was lost.

**Cause.** Traced at aabbf3b2, where the seed still fails. It was no exact fit, as was first guessed. What repair brings from flash into memory must leave a stream's
[next step](small_next_step_ends_backlog.md) its room. Each node keeps its slack and an even part of that by itself, in `RoomBeside`. That left three nodes 1,017, 1,273 and
2,041 bytes. The check adds up what is spare, and so finds room for one fragment. Repair thus leaves under one fragment unused on each node.

**Fix.** None. These were weighed, and not built:

| Option | Why not |
|---|---|
| A node takes one more fragment if the sum allows it | Every cramped repair ends with half a fragment spare on each node. All would take one at once, and the next step would have no room |
| The same, but the ledger refuses an adoption that passes the sum | Each adoption would work out every stream's grants, to gain half a fragment a node |
| The spare is dealt out in whole fragments | The nodes that get them may not be those that can adopt |
| The check counts as repair does | It would hide this, and mend nothing |

**Test.** `simulator.repair_leaves_last_bytes_unused`, which is skipped while its seed fails so. Later changes have shifted
its history, even with the same workload (`--whole-puts`), so it now passes. That is no sign of a fix.

**Cost.** None.
