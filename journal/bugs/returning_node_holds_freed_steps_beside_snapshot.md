# returning_node_holds_freed_steps_beside_snapshot

**Found by** a model, testing the nodes' limits.

**How it showed.** A full node of 256 MiB was killed, its steps were released, and two steps of 600,000 boxes borrowed
their room. Started again, it took 309 MiB.

**Cause.** A node lends only what is free in its arena, and it freed the ended steps only after it had unpacked the
snapshot and joined.

**Fix.** A snapshot is unpacked in two halves. The first gives the records, and the second their lookups, which are the
larger part. Between them, ended steps leave memory as far as the loan needs that. The snapshot must continue the node's
own history, with no salvage or dispute between, and files on flash are left to the audit.

**Test.** `test_returning_node_holds_freed_steps_beside_snapshot`.

**Cost.** None. The snapshot's own bytes and its first half still come before that, and must fit in what is free and in
the ledger's own share. Where they do not, [the node still passes its limit](returning_node_takes_snapshot_before_freeing.md).
