# chdir_strands_client

**Found by** a model, testing the clients.

**How it showed.** A program connected by a relative path and changed its folder. When the cluster had moved to other nodes, it got `unavailable` for ever.

**Cause.** Only the path for rewriting the cluster file was made absolute, not that for reading it again.

**Fix.** Both use the absolute one.

**Test.** `test_chdir_strands_client`.

**Cost.** None.
