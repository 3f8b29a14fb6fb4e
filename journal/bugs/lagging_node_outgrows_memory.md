# lagging_node_outgrows_memory

**Fixed.** For a moment, a node could take more than its `--memory`. It was what remained of [returning_node_outgrows_memory](returning_node_outgrows_memory.md).

**How it shows.** A node is paused or cut off while a backlog's records borrow over half of memory. It then catches up by a snapshot. One of 512 MiB took 624, behind 18,700 steps.

**Cause.** A node that has joined lends what its own replica says, 32 MiB a turn, so that no turn is long. It makes room before it unpacks the snapshot, but has by then received it beside its whole arena.

**The missing rule.** The room for a message is made when its length is known, which is before its bytes are read. If five copies of a peer's message would pass what the ledger has, the node lends the difference at once,
and keeps that lent until it has handled the message or lost the connection. Five copies are what the ledger counts for any snapshot, so this is no more than the sender's ledger has borrowed.

The first idea was to lend what the leader's pulse says, and to send no snapshot until the node had. That needs a new state in both the feed and the voters' protocol, and a paused node reads old pulses first.

**Limit.** A node can lend only what is free in its arena. Fragments of steps that were freed while it was away stay there until it has read the snapshot.

**Test.** `test_lagging_node_outgrows_memory`.
