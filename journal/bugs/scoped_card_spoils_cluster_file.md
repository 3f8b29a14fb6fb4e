# scoped_card_spoils_cluster_file

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** A link-local card made `cluster.json` unreadable for every client and node.

**Cause.** An edit did not check what it wrote.

**Fix.** An edit parses the nodes and cards before it replaces the file, so that node fails with the reason.

**Test.** `test_scoped_card_spoils_cluster_file`.

**Cost.** None.
