# library_drain_regressions

**Found by** a model, testing the fix of [library_drain_strands_cluster](library_drain_strands_cluster.md).

**How it showed.** A program's drain left the node listed, so a founding anew waited for it. It hung past its timeout on a hung folder, and skipped the rewrite after a `chdir`.

**Cause.** The list was written only before the request, on the caller's thread, by a relative path.

**Fix.** The node is left out once the request is accepted, and a thread of its own writes the file. A relative path no longer passes for a file that has gone.

**Test.** `test_drains_by_programs.py` in tests/bugs.

**Cost.** With a timeout of 0, a drain fails while a node is silent.
