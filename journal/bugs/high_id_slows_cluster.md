# high_id_slows_cluster

**Found by** a model, testing the ledger.

**How it showed.** A fourth node joined with the id 4095. A small step took 170 ms instead of 2, and a dead node was found after 13 s instead of 5.

**Cause.** Timeouts, gaps between entries, the tree and the nodes' turns took the highest id for the number of nodes.

**Fix.** The ledger counts its members, and a node's turn is its place among them. The tree leaves out ids that were never used.

**Test.** `NodeIds`.

**Cost.** None. Walks over all ids remain, and cost microseconds.
