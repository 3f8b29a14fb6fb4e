# k23_silent_node_delays_loss

**Found by** a model, testing known hangs.

**How it showed.** With a fill timeout of 2 s, a dead producer was reported after 6.5 s while any node was paused.

**Cause.** Every lease gained 4 s while a node was silent, since its client might be waiting for that node.

**First fix.** Shunned nodes earned that time only for the leases that they had last renewed. That left a producer that died while its own gateway, the last leader or half of the nodes were silent.
Giving those none either [blamed live ranks](cut_off_leader_loses_live_ranks.md). Shorter times were tried in the simulator, on 150 seeds each. A pause of a live rank's gateway and of all 7 non-voters
of 12 nodes, for 9 s, blamed it this often:

| Extra time | A fresh client | One whose link had just failed for 8 s |
|---|---|---|
| 4 s | 7 | 3 |
| 2.5 s | 7 | 77 |
| 1.5 s | 13 | 150 |

No time was right, because the client had no sure way to be heard.

**Fix.** It now has one: it [renews through all voters](../renewing-through-voters.md). The extra time is 0.5 s, and 0.2 ms for each client.

**Tests.** `test_k23_silent_node_delays_loss`, `Leases.LapseWhenAProducerFallsSilentWithItsGateway` and `VoterCalls.ADeadRankIsBlamedSoonWhileAllOtherNodesArePaused`.
