# lagging_node_outgrows_memory

**Open.** For a moment, a node may take more than its `--memory`. It is what remains of [returning_node_outgrows_memory](returning_node_outgrows_memory.md).

**How it shows.** A node is paused or cut off while a backlog's records borrow over half of memory. It then catches up by a snapshot. One of 512 MiB took 624, behind 18,700 steps.

**Cause.** A node that has joined lends what its own replica says, 32 MiB a turn, so that no turn is long. It makes room before it unpacks the snapshot, but has by then received it beside its whole arena.

**What would fix it.** While its replica is behind, a node would lend what the leader's pulse says, and would be sent no snapshot until it had. That needs a new state in both the feed and the voters' protocol.

**Test.** `test_lagging_node_outgrows_memory` is expected to fail.
