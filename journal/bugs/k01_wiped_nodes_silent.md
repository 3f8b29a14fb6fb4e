# k01_wiped_nodes_silent

**Found by** a model, testing the known ways to lose data.

**How it showed.** Every node lost its memory and its copy of the ledger, and only scripts used the cluster. It was founded anew, and the
consumer got steps 3 and 4 and a clean end.

**Cause.** Nothing outside the lost files said that the cluster had ever been founded.

**Fix.** Nodes note [the founding](../foundings.md) in `node.json` and beside the cluster file. A founding that follows a noted one may lack
streams, so a stream that it first sees at a step above 0, or closed, is in doubt below that.

**Tests.** `FoundingsTest.AFoundingAnewTellsReadersOfWhatWritersDoNotWriteAgain`, and `test_k01_wiped_nodes_silent` for the two notes.

**Cost.** One small synced write at each node's first start. After such a loss, a new stream that begins above step 0 gives each consumer
one `data_lost`, until `sluice forget`. If the notes are lost too, and no client or node remembers, nothing can tell.
