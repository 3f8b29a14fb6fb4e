# no_room_to_repair_on_uneven_hosts

**Found by** a model, testing the store.

**How it showed.** Ten nodes on six hosts lost a host behind a full backlog, and stayed unprotected: the hosts of one node were
full, and the rest had room.

**Cause.** The room kept for a loss was a sum. But a lost fragment can go only to a host that its stripe left out, most often a
small one.

**Fix.** A backlog may hold only what the survivors of the largest host could hold at the stripes' full width. Where that is under
a quarter of the usual room, the small host counts as no spare at all, or one tiny node would end every backlog.
[no_room_to_repair_on_tiny_host](no_room_to_repair_on_tiny_host.md) replaced that exception.

**Test.** `test_no_room_to_repair_on_uneven_hosts`, and `RepairRoom` in the ledger's tests.

**Cost.** Nothing on equal hosts. Hosts of 2, 2, 2, 2, 1 and 1 nodes keep five nodes' worth of backlog in memory, where they kept
up to eight. Placing by free room would win that back, but clients know no sizes.
