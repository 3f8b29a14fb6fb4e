# upgrade_passes_node_memory

**Found by** a model, testing the upgrade from 0.4.0.

**How it showed.** Three nodes of 256 MiB held two steps of 600,000 boxes. An upgrade in place took each to 260 to 360
MiB, where a restart of 0.4.0 takes 220.

**Cause.** The ledger's loan pays for one state. A migration held the sealed state, a converted one, and at its end a
third, and asked for no loan.

**Fix.** **Still open.** Dropping the second state before the third is made, and borrowing for two, brought the peak to
266 to 278 MiB in three runs. The rest needs a conversion that frees each old step as it goes.

**Test.** `test_upgrade_passes_node_memory`.

**Cost.** None so far.
