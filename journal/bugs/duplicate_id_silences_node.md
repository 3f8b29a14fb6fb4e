# duplicate_id_silences_node

**Found by** a model, following other testers' leads.

**How it showed.** The command that had added five nodes was run again with other folders. The twins made healthy nodes look silent, and
after a restart replaced them.

**Cause.** Any process may introduce itself under any id, and join in its holder's place.

**Fix.** A node with no record refuses an id whose memory is in use on its host. One past the founders also asks the cluster, and refuses an
id that answers. With a `--state-dir` it asks at every start, since it may have been replaced while it was away.

Founders were left out at first, because asking would delay every founding by the time that nobody answers. Now a founder first calls its own
listed address, before it binds its port, and asks only if something accepts.

Refusing in the ledger's `Join` was rejected by reasoning. The twin must be fed the ledger before it can propose, and its introduction has
displaced the real node's address by then.

**Tests.** `test_duplicate_id_silences_node`, `test_a_twin_of_a_founder_is_refused` and `test_a_node_that_was_replaced_is_refused_at_its_return`.

**Cost.** An added node's start takes one `status` longer, or 1 s if its cluster is down. A node that does not answer just then cannot be told from a
dead one, and is replaced as one.
