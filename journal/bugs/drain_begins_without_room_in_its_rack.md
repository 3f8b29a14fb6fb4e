# drain_begins_without_room_in_its_rack

**Found by** a model, testing release 0.6.0.

**How it showed.** With `--survive rack`, a drain begins though only the node's own rack could take its fragments. Six hosts in three racks have a
backlog of 2+1 stripes, so a fragment may only move within its rack. Right: the drain ends, or is refused and leaves the cluster protected. The
control, with a backlog that the rack's other host can take, ends. Got: it begins, fills the rack's other host, and stops. The node stays `draining`
and takes no puts, and the status says "NOT protected" and "The loss of a rack is NOT covered", with no reason, until steps are released. No command
takes a drain back, and new nodes in other racks do not help. The command blames steps that are "striped over more hosts than stay", of which there
are none.

**Cause.** `CheckMemoryWithout` (src/core/membership/membership.cpp) asks `LackingToBringOver` (src/core/cluster/room.cpp), which adds up the memory
of all nodes that stay. `CheckCanEmpty` knows of moves that are forced into one rack, but counts them only for flash.

**Fix.** `CheckCanEmpty` adds up the memory of the node's shares whose stripes span every rack, or every host, and holds it against the room of the
other nodes there.

**Test.** `test_drain_begins_without_room_in_its_rack`.

**Cost.** It goes by a step's widest stripe, so a step that also has narrow ones counts for too much. The drain then waits for releases before it
begins, and not after.
