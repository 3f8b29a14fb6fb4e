# returning_node_takes_snapshot_before_freeing

**Found by** a model, trying the limit of [an earlier fix](returning_node_holds_freed_steps_beside_snapshot.md).

**How it showed.** A full node was killed, its steps were released, and the ledger borrowed their room. Behind a step of 5.4 million boxes, the
returning node took 1,025 MiB of 1,024, and 966 if it had been empty. Long declarations are worse, since they have no lookups to put off. Behind 100
unfinished steps with 200 KB of attributes each, it took 280 MiB of 256, and 299 behind 132, which filled the ledger. An empty node took 225.

**Cause.** Only the snapshot tells the node which steps have ended. It holds their fragments until it has received all of that, and decoded the
records.

**Fix.** A node that feeds another a snapshot for which the ledger has borrowed first sends the list of its live steps (`core::LiveSteps`), with
its founding, era and reigns. The returning node asks of those what it already asked of the snapshot: that nothing but entries lies between its own
ledger and that one. It then drops ended steps from memory until the loan fits, before the snapshot's first byte is read.

A mistake would delete fragments that are needed. So no list is sent by a ledger that is being migrated, which lists no steps, or by a replica
that differs. A node that has already joined ignores it. The same list at the snapshot's head would have spared only 20 MiB of the 55.

**Test.** `test_returning_node_takes_snapshot_before_freeing`.

**Cost.** One message of a few bytes a step, before such a snapshot.
