# returning_node_takes_snapshot_before_freeing

**Found by** a model, trying the limit of [an earlier fix](returning_node_holds_freed_steps_beside_snapshot.md).

**How it showed.** A full node was killed, its steps were released, and the ledger borrowed their room. Behind a step of 5.4 million boxes, the
returning node took 1,025 MiB of 1,024, and 966 if it had been empty. Long declarations are worse, since they have no lookups to put off. Behind 100
unfinished steps with 200 KB of attributes each, it took 280 MiB of 256, and 299 behind 132, which filled the ledger. An empty node took 225.

**Cause.** Only the snapshot tells the node which steps have ended. It holds their fragments until it has received all of that, and decoded the
records.

**Fix.** **Still open,** and no fix was built. A list of the live steps at the snapshot's head would spare only the decoded records, which are 20 MiB
of the 55 in that case. The node must hear of the ended steps before the snapshot is sent, with proof that they ended in its own history. That is a
new exchange between peers, and a mistake in it would delete fragments that are needed.

**Test.** `test_returning_node_takes_snapshot_before_freeing`.

**Cost.** None so far.
