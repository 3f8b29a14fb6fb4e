# A cluster whose voters had given up their logs said that it was protected

**Found by:** a model, while it traced [growing_arenas_starve_the_logs](growing_arenas_starve_the_logs.md). Release 0.3.0 has it too.

**How it showed:** `/dev/shm` filled up, and each node went on without the file of its log. `sluice status` said `protected`, and named no node.
A restart of all processes then lost every step that was only in memory.

**Cause:** A node's report said whether its log kept up, and not whether that log was still in a file.

**Fix:** A voter with no file says so in its report. The cluster is then not protected, and the node's `folder_trouble` gives the cause.
Reporting it as any other trouble with a folder would have been shorter. But that counts the node's fragments as absent, so every step would have been called unreadable.

**Test:** `test_protected_without_logs` in `tests/bugs/full/test_full_nodes.py`.

**Cost:** None. The vote does not move to a node that has room, so the cluster stays unprotected until someone frees some.
