# A backlog on flash filled the stores' indexes

**Found by:** a model, testing the store.

**How it showed:** On nodes of 64 MiB, 1,400 steps of 140 KB went to flash. Then every put got `no room on node 0`, also a late rank's whose step had
room, with memory half empty.

**Cause:** A store's index has a bound that suffices for a full arena. It also holds a table of about 1 KiB for each step, and an entry for each
fragment on flash, and admission knew of neither.

**Fix:** A step's first put pays for its table in the ledger's budget, and in a cluster with flash each put pays for its entries. Stores may take that
much more heap. So the backlog waits at the ledger, where admitted steps have their promise.

Paying only when a step spills was rejected: the spill would then take records that are promised to others, or be refused when it is needed most.

**Test:** `test_flash_backlog_fills_index` in `tests/bugs/room/test_kept_room.py`.

**Cost:** A step costs the ledger 1.1 KiB more, so a backlog of tiny steps is about a quarter shorter. With flash, a fragment costs its node 150
bytes: the ledger's share then tracks about 28 times a node's memory in fragments of 256 KiB.
