# given_up_voters_serve_on_with_a_new_node

**Found by** a model, testing release 0.6.0.

**How it showed.** Voters that were named as gone never stop, if nodes were added on their side of the cut. Two nodes of five are cut off. The larger
side calls them dead, and gets new nodes in their place. On the smaller side the operator names the three old voters as gone. Then the network heals,
and the new nodes are the first to reach a survivor. If all links return at once, that is a race. Right: the three exit, and a writer on their side
gets `data_lost`. So it is without the new nodes, which is the control. Got: they reach the survivors, and go on acknowledging puts for good, so the
stream has two histories. The survivors' status has no `foreign_nodes`, and their logs say nothing. So the operator, who has the survivors' cluster
file, is never told, and neither are the readers there.

**Cause.** In `Peers::Vet` (src/node/replication/peers.cpp) a voter whose id the survivors do not know takes them for foreigners, and its
`MeetFounding` then makes the named voters do so too. The survivors count the other side as kin, since they have given it up, and so report nothing.

**Fix.** A node's introduction now lists the foundings that its own will not obey. So the survivors count such nodes as foreign, and both sides'
status and logs name the other. The other way, a fence that ends the whole founding, was not taken: it would bring back
[stale_copy_gives_up_serving_quorum](stale_copy_gives_up_serving_quorum.md), in which a stale copy stopped a cluster that served on nodes that its
operator had not heard of. Both sides serve until the operator stops one.

**Test.** `test_given_up_voters_serve_on_with_a_new_node`.

**Cost.** None.
