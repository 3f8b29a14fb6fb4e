# library_drain_strands_cluster

**Found by** a model, testing the operator's tools.

**How it showed.** A program drained all three founders. New clients then found no node, since `cluster.json` listed only those.

**Cause.** Only the commands rewrote the file.

**Fix.** `DrainNode`, `RemoveNode` and `DiscardNode` list the cluster's present nodes first, and the commands rely on that. A file that has gone, or is now another cluster's, is left alone.

My first version had three faults, which a model found in testing it. The node stayed listed, so a founding anew waited for it: it is now left out once the request is accepted. A hung folder
held the call past its timeout: the file is now written by a thread of its own. And after a `chdir` a relative path passed for a file that had gone.

**Test.** `test_library_drain_strands_cluster`, and `test_drains_by_programs.py`.

**Cost.** Like the commands, they fail if the file cannot be written. They first ask for the cluster's status, so with a timeout of 0 they fail while a node is silent.
