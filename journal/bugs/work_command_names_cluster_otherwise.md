# work_command_names_cluster_otherwise

**Found by** a model, testing the check of a worker's attempt.

**How it showed.** Under `sluice work`, a command gave `get --observe` another spelling of the cluster's path. After a rewind it read the next
attempt's bytes, and exited with 0.

**Cause.** The check applies only to the worker's own cluster, and compared the two paths as text.

**Fix.** It asks whether they lead to the same file.

**Test.** `test_work_command_names_cluster_otherwise`.

**Cost.** None. A copy of the cluster file still counts as another cluster.
