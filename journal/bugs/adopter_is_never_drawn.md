# adopter_is_never_drawn

**Found by** the simulator, at seed 5036510 of 0.3.0.

**How it showed.** A drain was stuck on one fragment for 95 s, though one node had flash for it.

**Cause.** Every 5 s the ledger drew an adopter among the nodes that it took to have flash. Four of the five had none, since their files wasted the rest. A trace of
the draws showed that the fifth lost 19 in a row. The first guess, that the ledger's count of flash was what held the drain, was only half of it.

**Fix.** After the first draw, each round begins at the next node. So every node that can take a fragment has had its turn within as many rounds as there are nodes. With only
that change and the one to drains, the seed's drain ended after 20 s.

**Test.** `RepairRoom.IsSoughtOnEveryNodeInTurn`. Two staged tests were tried, one with full devices and one with paused repair threads. Both passed before the fix too, so neither was kept.

**Still slow.** A round takes 5 s, and rounds start again whenever a fragment of the step has moved. Nodes could instead report the flash that they really have.
