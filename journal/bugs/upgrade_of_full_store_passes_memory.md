# upgrade_of_full_store_passes_memory

**Found by** a model, trying to break [the fix for returning catalogs](returning_catalog_passes_node_memory.md).

**How it showed.** Release 0.4.0 filled six nodes of 256 MiB without flash, behind a step of a million boxes. Upgraded,
they took 259 to 267 MiB, already as they started. Before that fix they took 309.

**Cause.** That release kept no loan for a catalog that is away, so its fragments have the memory that the catalog
needs. The voters pass the limit first, as they replay the step's puts from the old log. A trace showed 166 MiB of
fragments, 78 of heap and 13 of code, with every free page of the arena given up. The catalog's return takes as much
heap, and stays just under the limit only because the code is unmapped by then.

**Fix.** **Still open.** Unmapping the code sooner would pass this test by about 3 MiB, and fail one with a tenth more
boxes, so I did not build it. The fragments have no flash to go to, and the old log can be read only by replaying it.
Refusing to start would make every step unreadable. Releasing some steps before the upgrade gives the nodes something to
lend. The trace led to [a bug of plain restarts](restart_replays_freed_records_past_memory.md), which is fixed.

**Test.** `test_upgrade_of_full_store_passes_memory`.

**Cost.** None so far.

**Review.** Another model sees a fix left to try. The node could keep some fragments in its state folder while it replays the old log. Unmapping the code sooner is unbuilt too.
That was not built: it would move acknowledged fragments to a new place during an upgrade, to save a few percent of memory.
