# drain_outruns_the_nodes_note

**Found by** a model, from a chance failure of `test_library_drain_blocks_founding`.

**How it showed.** A node was drained just after it had joined. When the founders later came back empty, they named it as one that might have the ledger.

**Cause.** The drain marks the node's note beside the cluster file. A node with a slow disk wrote that note afterwards, without the mark.

**Fix.** A node that has been removed marks its own note, once it has deleted its ledger.

**Tests.** `test_drain_outruns_the_nodes_note`. The first test had been made to wait for the note, and no longer does.

**Cost.** None.
