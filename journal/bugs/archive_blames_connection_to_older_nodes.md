# archive_blames_connection_to_older_nodes

**Open.** Nothing is released or lost.

**Found by** a model, trying [a lead](../leads-archive.md).

**How it shows.** Against nodes of 0.4.0, `sluice archive` exits with 75 after `--wait`. It says that the connection was closed or reset, and not that
the nodes must be upgraded first.

**Cause.** Those nodes close the connection without an answer, which the archive takes for a passing fault.

**What was tried.** A first fix assumed that a stream's record shows the nodes' release. It does not. The manual says that the archive cannot use such
nodes.

**Test.** `test_archive_blames_connection_to_older_nodes`, which is expected to fail.
