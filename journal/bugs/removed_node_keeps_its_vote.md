# removed_node_keeps_its_vote

**Found by** a model, testing recovery.

**How it showed.** After one node of three was removed, a restart of another stopped the cluster for good.

**Cause.** The voters never became fewer than three, and a refounding waited for the removed one.

**Fix.** A removed node loses its vote if only two nodes are left.

**Test.** `test_removed_node_keeps_its_vote`.

**Cost.** None. Both had to answer before, too.
