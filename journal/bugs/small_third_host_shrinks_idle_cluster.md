# small_third_host_shrinks_idle_cluster

**Found by** a model, testing the fixes to recovery.

**How it showed.** One node joined on a third host between two runs, and the next run's steps got `too_large`. An upgrade did the same
(`upgrade_shrinks_grown_cluster`). The fix of `grown_cluster_loses_steps_with_one_host` had brought this.

**Cause.** Hosts became the domains if they could hold every window, and an idle cluster has none.

**Fix.** They must also leave more than half of the room. Three equal hosts leave two thirds.

**Test.** `test_small_third_host_shrinks_idle_cluster`.

**Cost.** Such a cluster is not protected until the third host has more nodes, and says so.
