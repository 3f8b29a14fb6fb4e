# down_races_put

**Found by** a model, testing the operator's commands.

**How it showed.** A put was acknowledged between the cluster's answer to `down` and its SIGTERM. Nodes with `--discard-on-exit` had deleted
it before the second look, in 9 of 24 aimed tries.

**Cause.** The signal that stopped the nodes also told them to discard.

**Fix.** Without `--discard`, `down` stops nodes with SIGUSR2, on which they keep everything, and deletes only after its second look. That
became possible once the arena kept its name. If it then refuses, it starts the nodes of `up` again.

**Tests.** `test_down_races_put` and `test_a_late_put_leaves_a_local_cluster_running`, which run the put inside `down`'s first `kill`.

**Cost.** SIGUSR2 now stops a node in good order.

**Still open.** Nodes that something else started are left stopped, with the put kept. Closing that takes a command by which the ledger
refuses puts, which was not built. `test_a_late_put_leaves_other_nodes_running` shows it.
