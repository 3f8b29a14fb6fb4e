# k23_silent_node_delays_loss

**Found by** a model, testing known hangs.

**How it showed.** With a fill timeout of 2 s, a dead producer was reported after 6.5 s while any node was paused.

**Cause.** Every lease gained 4 s while a node was silent, since its client might be waiting for that node.

**Fix.** A client whose gateway is late already asks another node who is shunned, and leaves at that news. So one node that is shunned as silent earns no extra time. A client that comes
back to such a node waits for it at most 500 ms. With several silent nodes the extra time stays, since the one that is asked may be silent too. Having each renewal carry its
client's patience was considered: a new client's is 1 s, which would have kept half of the delay.

**Test.** `Leases.LapseOnTimeThoughANodeIsSilent`, and `OutlastAPauseOfAPatientClientsGateway` for the other side.

**Cost.** None.
