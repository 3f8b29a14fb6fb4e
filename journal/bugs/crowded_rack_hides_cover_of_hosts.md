# crowded_rack_hides_cover_of_hosts

**Found by** a model, testing release 0.6.0.

**How it showed.** After a rack's loss the status never says "protected", though repair has covered a host's loss. Racks of 2, 2, 1 and 1 hosts have a
full backlog, and lose the first. Repair rebuilds every fragment, some of them beside another of their stripe in rack b, since c and d have become
full. Right: "protected", and "The loss of a rack is NOT covered". With a smaller backlog, which is the control, it says "protected". Got: "NOT
protected ... node 2 is still checking or moving fragments", until steps are released. Nothing moves, and no step lacks a node or has two parts of a
stripe on one host.

**Cause.** `Misplaced` (src/core/cluster/domains.h) holds for a crowded fragment if the live racks are enough in number (`RacksCanHold`), whatever
room they have. So `RepairPlanner` is never idle, and `Keeper::Sound` and `Surveyor::Protected` take that for a host's exposure.

**Fix.** A sweep notes whether all that it wants to move only crowds a rack. A node with no other work is sound, and the survey of placements already
holds such stripes against `rack_protected`.

**Test.** `test_crowded_rack_hides_cover_of_hosts`.

**Cost.** None.
