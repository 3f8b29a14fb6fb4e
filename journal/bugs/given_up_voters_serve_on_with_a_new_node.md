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

**Fix.** **Open.** The rule that its finder proposes: either a fence ends the whole founding that was given up, or both sides' status names the other
for as long as it serves, and the manual says so. Nothing was tried.

**Test.** `test_given_up_voters_serve_on_with_a_new_node`, which is expected to fail.

**Cost.** None.
