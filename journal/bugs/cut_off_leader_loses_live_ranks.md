# cut_off_leader_loses_live_ranks

**Found by** a model, testing the fix of [k23_silent_node_delays_loss](k23_silent_node_delays_loss.md), which caused it.

**How it showed.** The leader was cut off from the other nodes, but not from clients. With a fill timeout of 2 s, the live ranks that it served were reported lost.

**Cause.** That fix assumed that clients leave a shunned node at once, since they ask about a gateway that is late. A node that is only cut off answers on time, and takes a while to notice.

**Fix.** The leases that the silent node last renewed keep their extra time, and all do if this leader has never heard that node.

**Test.** `Leases.OutlastACutBetweenAGatewayAndItsPeers`.

**Cost.** A producer that dies with its gateway is again reported up to 4 s late.
