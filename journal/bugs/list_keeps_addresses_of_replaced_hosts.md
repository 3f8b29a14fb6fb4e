# list_keeps_addresses_of_replaced_hosts

**Found by** a model, testing the fixes of recovery.

**How it showed.** The later hosts of a grown cluster were replaced under their ids. After the first host's loss no client found the cluster.

**Cause.** [The check of the file's list](grown_cluster_is_found_through_one_host.md) counted ids, and not the addresses that it had for them.

**Fix.** A listed node counts only at its present address.

**Test.** `test_list_keeps_addresses_of_replaced_hosts`.

**Cost.** None.
