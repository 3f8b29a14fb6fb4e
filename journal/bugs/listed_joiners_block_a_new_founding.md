# listed_joiners_block_a_new_founding

**Found by** a model, testing the fixes of recovery.

**How it showed.** A next job had only the founders of a cluster that had grown, with cleared disks. It waited for the joiners, and consent did not
end that. No release had this.

**Cause.** [My first fix for a grown cluster](grown_cluster_is_found_through_one_host.md) put the joiners in the file's list of nodes, which also says
who must take part in a founding.

**Fix.** They go in a list of their own, `spares`. It is used to find the cluster, and shows that there has been one, so a new founding needs consent.

**Test.** `test_listed_joiners_block_a_new_founding`.

**Cost.** None.
