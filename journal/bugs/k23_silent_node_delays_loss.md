# k23_silent_node_delays_loss

**Found by** a model, testing known hangs.

**How it showed.** With a fill timeout of 2 s, a dead producer was reported after 6.5 s while any node was paused.

**Cause.** Every lease gained 4 s while a node was silent, since its client might be waiting for that node.

**Fix.** Clients do not move to a node that is shunned, and one that does waits for it at most 500 ms. So a single such node earns extra time only for the leases that it last renewed.
The first version gave those none either, and [blamed live ranks](cut_off_leader_loses_live_ranks.md).

**Test.** `Leases.LapseOnTimeThoughANodeIsSilent`, and `OutlastAPauseOfAPatientClientsGateway` for the other side.

**Cost.** None. A producer that dies while its own gateway, the last leader or several nodes are silent is still reported up to 4 s late: the leader cannot tell it from a live one that is moving.
