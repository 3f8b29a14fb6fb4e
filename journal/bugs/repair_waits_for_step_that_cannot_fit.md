# repair_waits_for_step_that_cannot_fit

Nothing is lost, but the cluster stays unprotected until a step is released or aborted. It is a needless part of the cost of
[k27_repair_takes_promised_room](k27_repair_takes_promised_room.md).

**How it shows.** Seed 25009 of the simulator, on ad47a3eb, has six nodes with three copies and no flash. One is lost while readers hold their steps.
One fragment of 4,352 bytes is never rebuilt, though two of the three nodes that could take it have over 11,000 bytes free.

**Cause.** Repair leaves an admitted step its room, here 70,780 bytes. The survivors have 94,208, 41,216, 11,776, 11,520 and 3,072 bytes free. Each copy
needs a host of its own, so the third must go to the three full nodes, and the ledger finds the step 41,340 bytes short. `RoomToAdopt` then gives repair nothing.
But the step's last put fails with `no room on node` all the same, so the room is kept in vain.

The simulator's check fails for another reason: it adds up free bytes across hosts, and so thinks that both fit. It was left as it is, since the repair
should indeed go on.

**Fix.** Repair keeps nothing for a step whose unwritten bytes would not fit the survivors even at full width, nor for one that expired with no put.

**Cost.** A put that would have packed well enough to fit can now wait for a release.

**Test.** `RepairRoom.IsNotKeptForAStepThatCannotFitAnyway`. `test_k27_repair_takes_promised_room` guards the promises that can be met.
