# empty_replacement_adopts_nothing

**Found by** a model, soaking the simulator.

**How it showed.** One of three full hosts was lost while a step was being filled, and an empty one took its place. It adopted nothing, so the cluster stayed
unprotected until steps were released.

**Cause.** Repair leaves the room that is promised to unfinished steps, and measured it as the room that stripes can use. Beside two full hosts, that counts almost none of an empty one.
[doubled_copies_never_move](doubled_copies_never_move.md) had mended this only where each stripe needs every host.

**Fix.** No host ever gets more than one copy of a promised step. So with any number of hosts, a node may adopt into all that it has free beyond that.

**Test.** `RepairRoom.IsAllThatAnEmptyReplacementHasBeyondItsPartOfThePromises`. The simulator's seed 2001208 failed before this change and passed after it.

**Cost.** None.

**Two more seeds said "repair is stuck",** 111502 and 10074, and there the check was wrong. In the first, the free room was promised to a late producer's step. In the second, flash was
full, and the room was kept for [another stream's next step](repair_takes_other_streams_room.md). Repair must leave both, so the check now counts them, by a sum of its own.
A fourth, 218907, no longer failed when it was looked at.
