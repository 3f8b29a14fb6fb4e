# returning_catalog_is_counted_twice

**Found by** the search for needless waits, in 2 of 15,000 seeds.

**How it showed.** Nodes of 32 MiB were full, and a step of some 25,000 boxes had its catalog away. While that returned, fragments and records
together were counted at up to 2 MiB more than the node may hold.

**Cause.** The catalog shares its boxes with a step that stays, so it freed little by leaving, and got no loan. Its return is charged for those boxes,
since the other step may go meanwhile. By reading, `ReturnToTiling` then finds them and builds nothing, so a node really takes only the catalog's
pages. That was not measured.

**Fix.** **Still open,** and no fix was built. Refusing the return would lock the reader out of a full cluster. Keeping the catalog would stop both
steps' catalogs from leaving, since one must go first. The ledger could remember which boxes a catalog left, and hold them during its return. That is
a new reference, in snapshots and in a salvage too.

**Test.** `RoomSearchOfOpenBugs.ReturningCatalogIsCountedTwice`, which is skipped while it shows the bug.

**Cost.** None so far.
