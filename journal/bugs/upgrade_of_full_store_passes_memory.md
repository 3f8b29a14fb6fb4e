# upgrade_of_full_store_passes_memory

**Found by** a model, trying to break [the fix for returning catalogs](returning_catalog_passes_node_memory.md).

**How it showed.** Release 0.4.0 filled six nodes of 256 MiB without flash, behind a step of a million boxes. Upgraded,
they took 259 to 267 MiB, already as they started. Before that fix they took 309.

**Cause.** That release kept no loan for a catalog that is away, and a full cluster has nothing to lend. The peak at the
start was not traced. It may be the replay of the step's puts from the log, beside the full arena.

**Fix.** **Still open.** For the return there is no memory to be had, and refusing it would make the step unreadable.
Releasing or spilling some steps before the upgrade gives the nodes something to lend.

**Test.** `test_upgrade_of_full_store_passes_memory`.

**Cost.** None so far.
