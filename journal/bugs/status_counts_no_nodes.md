# status_counts_no_nodes

**Found by** a model, testing folders.

**How it showed.** While three empty nodes waited for their folders, `status` began with "0 of 0 nodes are up" and "Stripes are 0+1".

**Cause.** Those figures come from the ledger, which no node had.

**Fix.** It says that the node has no ledger instead.

**Test.** `test_status_counts_no_nodes`.

**Cost.** None.
