# archive_hides_that_nodes_are_older

**Open.** Nothing is lost, and the manual says to upgrade the nodes first.

**Found by** a model, following a lead on upgrades.

**How it shows.** Against nodes of 0.4.0, the archive says only that the peer closed the connection, and exits with 75 after `--wait`. It releases
nothing.

**Cause.** Both releases speak the same protocol with clients, and the older nodes hang up on a command that they do not know.

**What was tried.** A first fix looked for the nodes' release in the stream's record, which does not show it.

**Test.** `test_archive_hides_that_nodes_are_older`, which is expected to fail.
