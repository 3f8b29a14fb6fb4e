# own_hosts_node_is_lost_with_its_card

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** When a card lost its address, the ranks on that host could not reach the node beside them.

**Cause.** A caller ruled out every card whose address it had too, since all hosts may have one such address.

**Fix.** Those ways are kept at the lowest rank, and count once a ping has been answered by the right node.

**Test.** `test_own_hosts_node_is_lost_with_its_card`.

**Cost.** One more connection for each further card of a node on the caller's host.
