# down_races_put

**Found by** a model, testing the operator's commands.

**How it showed.** A put was acknowledged between the cluster's answer to `down` and its SIGTERM. Nodes with `--discard-on-exit` had deleted
it before the second look, in 9 of 24 aimed tries.

**Cause.** The signal that stopped the nodes also told them to discard.

**Fix.** Without `--discard`, `down` stops nodes with SIGUSR2, on which they keep everything, and deletes only after its second look. That
became possible once the arena kept its name. A node that is stopped so keeps its process, and rests. `down` then either ends it, or wakes it,
and it starts again in the same process, so that `srun` or systemd sees nothing. With no word for 30 s it exits.

The first fix started the nodes of `up` again, and left all others stopped. Two other ways were rejected by reasoning:

- A command by which the ledger refuses puts needs a timer, in case `down` dies. A `down` that is slower than the timer has the race again.
- Pausing the nodes with SIGSTOP while `down` looks leaves them paused if it is killed, and a running node's files still list steps that were just released.

**Tests.** `test_down_races_put`, `test_a_late_put_leaves_a_local_cluster_running` and `test_a_late_put_leaves_other_nodes_running`, which run the
put inside `down`'s first `kill`.

**Cost.** SIGUSR2 now stops a node in good order. Clients see such a refusal as a restart of the nodes.
