# k23_silent_node_delays_loss

**Found by** a model, testing known hangs.

**How it showed.** With a fill timeout of 2 s, a dead producer was reported after 6.5 s while any node was paused.

**Cause.** Every lease gained 4 s while a node was silent, since its client might be waiting for that node.

**Fix.** Clients do not move to a node that is shunned, and one that does waits for it at most 500 ms. So such nodes, while they are under half of all, earn extra time only for the leases that they last renewed.
The first version gave those none either, and [blamed live ranks](cut_off_leader_loses_live_ranks.md).

**Test.** `Leases.LapseOnTimeThoughANodeIsSilent` and `AreJudgedRightlyThoughSeveralNodesAreSilent`, and `OutlastAPauseOfAPatientClientsGateway` for the other side.

**Cost.** None.

**Still open** for a producer that dies while its own gateway, the last leader or half of the nodes are silent, with a fill timeout under about 6.5 s. Until a live client has left a silent
node, the leader hears exactly what it would hear of a dead one: nothing. So any verdict at the timeout itself also falls on live ranks, which the first version showed. Renewing through two nodes would
double every client's connections and pings, and only move the case to two silent nodes. So some slack is needed. Its size comes from a client's longest wait for a gateway. Shorter ones were tried in the simulator,
on 150 seeds each, with a live rank and a fill timeout of 2 s. A pause of its gateway, or of that and the leader, blamed it in none. A pause of its gateway and all 7 non-voters of 12 nodes, for 9 s, blamed it this often:

| Extra time | A fresh client | One whose link had just failed for 8 s |
|---|---|---|
| 4 s, which stays | 7 | 3 |
| 2.5 s | 7 | 77 |
| 1.5 s | 13 | 150 |

Less time only while few nodes are silent was not tried. It would shorten the delay, and not end it.

`test_k23_silent_node_delays_loss` pauses the leader, or two non-voters that may include the gateway, and
`Leases.LapseWhenAProducerFallsSilentWithItsGateway` bounds the other case.
