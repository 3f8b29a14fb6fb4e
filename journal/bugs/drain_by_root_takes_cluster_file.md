# drain_by_root_takes_cluster_file

**Found by** a model, testing the operator's commands.

**How it showed.** After `sudo sluice drain`, the cluster's own user could not read `cluster.json`.

**Cause.** The file was replaced with its mode, but not its owner or group.

**Fix.** It keeps all three, as far as the caller may.

**Test.** `test_drain_by_root_takes_cluster_file`.

**Cost.** None.
