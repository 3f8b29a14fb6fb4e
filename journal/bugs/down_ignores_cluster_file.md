# down_ignores_cluster_file

**Found by** a model, testing the commands that delete.

**How it showed.** `sluice down --dir staging/cluster.json --discard` exited with 0, and the cluster ran on.

**Cause.** A path with no nodes in it counts as a cluster that is already down. `--cluster` takes a file or a folder, so the slip is a natural one.

**Fix.** `up`, `add` and `down` refuse a file. They do not take its folder instead, which may hold another cluster than the file names. A folder that does not exist still gives 0, since a deleted cluster's nodes are found that way, but `down` now says so.

**Test.** `test_down_ignores_cluster_file` in tests/bugs/deleting.

**Cost.** None.
