# silent_node_never_repaired

**Found by** two models, one checking histories and one testing the store. Also `protected_while_data_port_unreachable`.

**How it showed.** A firewall blocked one node's data port. `status` called it silent for 25 s and said protected. Nothing was
rebuilt, and the loss of one more node made a step unreadable.

**Cause.** Death was judged by heartbeats on the control port alone. The watchers' verdict on the data port only steered work
away.

**Fix.** The leader declares a node dead once its watchers have found it silent for as long as missing heartbeats would take. That
alone would flap, since a dead node that can talk rejoins at once and nobody watched the dead. So a dead node whose heartbeats go
on stays watched and listed, and does not rejoin until it answers. A silent node does not count as protecting.

**Tests.** `ProtectedTest.ANodeWhoseDataIsOutOfReachIsRepairedAroundUntilItAnswers`, for each of five nodes, the leader among
them.

**Cost.** `status` waits up to 5 s for such a node to answer or be declared dead, as it does for one that is wholly silent.
Otherwise a stall of 0.1 s would show as not protected.
