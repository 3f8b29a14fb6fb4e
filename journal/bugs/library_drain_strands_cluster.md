# library_drain_strands_cluster

**Found by** a model, testing the operator's tools.

**How it showed.** A program drained all three founders. New clients then found no node, since `cluster.json` listed only those.

**Cause.** Only the commands rewrote the file.

**Fix.** `DrainNode`, `RemoveNode` and `DiscardNode` list the cluster's present nodes first, and the commands rely on that. A file that has gone, or is now another cluster's, is left alone.

**Test.** `test_library_drain_strands_cluster`.

**Cost.** Like the commands, they fail if the file cannot be written. They do not wait for the node to leave, so it stays listed until the next such call.
