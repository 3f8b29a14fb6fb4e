# Repair stopped beside free memory, because the only possible adopters were full

**Found by:** a model, testing packing. Release 0.3.0 has it too.

**How it showed:** Five nodes of 64 MiB were filled with steps of 188 KiB, and one was killed. The cluster never became protected again.
Two nodes were full, two had 1.4 and 2 MiB free, and 22 fragments had nowhere to go.

**Cause:** The reserve is exactly one node's data, and assumes that repair spreads it evenly. But each stripe was three neighbours, which leaves two possible adopters.
Drawn by chance, the two nodes across the ring got a third each, where they had room for a quarter. What was left at the end could go only to them.

| Option | Verdict |
|---|---|
| A larger reserve | It costs every backlog, and no size is enough for every placement |
| Adopt where there is most room | Adopters decide at once on stale counts, and a greedy choice still fails if the fragments with no choice come last |
| **A full adopter makes way** | It costs nothing until repair is stuck |

**Fix:** A node that has lacked room for such fragments for 2 s sheds as many bytes of other steps. It chooses steps of which a domain with room has less than its own, since
those surely can move. Shedding was there already for failed flash, so the ledger is unchanged. See `src/node/upkeep/way_maker.h`.

**Test:** `FullNodesMakeWayForWhatOnlyTheyCanAdopt` in `tests/sim/staged/repair_first_test.cpp`.

**Cost:** Some fragments move twice. A node looks one move ahead, so room that only a longer chain of moves could reach stays unused.

**Second look:** Another model drew 963 simulated clusters, filled each, and killed or drained a node. They had uneven nodes, catalogs away, as few as one step,
and readers, restarts or the dead node's return amid the shedding. Nodes shed in 60 of them. Of those, 58 became protected and read back right after a further loss. The other two used up all memory.
Repair still waited where flash was full, and in four clusters of uneven nodes with one or two steps, where no single move could have made room.
