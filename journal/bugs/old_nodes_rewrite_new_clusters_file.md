# old_nodes_rewrite_new_clusters_file

**Found by** a model, testing the fixes of recovery.

**How it showed.** After `init --force`, the old cluster's nodes wrote their addresses into the new one's file. No release had this.

**Cause.** [Their edit of the file](grown_cluster_is_found_through_one_host.md) did not compare the cluster's id.

**Fix.** It does, as a drain's edit already did.

**Test.** `test_old_nodes_rewrite_new_clusters_file`.

**Cost.** None.
