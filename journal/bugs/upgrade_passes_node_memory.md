# upgrade_passes_node_memory

**Found by** a model, testing the upgrade from 0.4.0.

**How it showed.** Three nodes of 256 MiB held two steps of 600,000 boxes. An upgrade in place took each to 260 to 360
MiB, where a restart of 0.4.0 takes 220.

**Cause.** The ledger's loan pays for one state. A migration held the sealed state, a converted one, and at its end a
third.

**Fix.** Only one state is unpacked at a time. The sealed ledger waits as a snapshot while a converted state exists, and
that state gives up its records when an old entry comes. The conversion reads the old records without their lookups,
which are most of their size. A salvage, which does need a second state, borrows for it. Borrowing for two states was
tried first, and left 266 to 278 MiB, since the arena had no more to lend.

**Test.** `test_upgrade_passes_node_memory`.

**Cost.** An upgrade decodes its ledger up to three more times.
