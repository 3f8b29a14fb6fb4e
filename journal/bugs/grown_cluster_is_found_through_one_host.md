# grown_cluster_is_found_through_one_host

**Found by** a model, testing the nodes and their recovery.

**How it showed.** A cluster that had grown from one host to four said "protected". After the first host's loss no new client found it. If that host
was installed anew and started before its switch, its nodes founded a second, empty cluster, which new clients joined and put to
(`new_first_host_founds_a_second_cluster`).

**Cause.** Only `drain`, `remove` and `recover` rewrote the cluster file's list, so nodes that joined were never in it.

**Fix.** If one covered fault could take all the living nodes in its cluster file, a node adds one `spare` from each host, and is not sound until it
has. Clients try those after a failure, and empty founders that find spares need consent. My first try put them in the list of nodes, which [stopped
new foundings](listed_joiners_block_a_new_founding.md) and [`sluice wait`](wait_awaits_a_spare_that_was_listed.md). Copies of the file that no node
uses must still be replaced by hand, and a node that cannot write there only logs that.

**Test.** `test_grown_cluster_is_found_through_one_host` and `test_new_first_host_founds_a_second_cluster`.

**Cost.** None in a cluster that was founded on enough hosts.
