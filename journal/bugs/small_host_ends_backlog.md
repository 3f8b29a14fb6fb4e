# small_host_ends_backlog

**Found by** a model, testing the room that is kept on hosts of unequal size.

**How it showed.** After one node of eight died, on four hosts, large steps went in only one at a time, with memory and flash
empty. One small host did the same with no fault.

**Cause.** [The limit for unequal hosts](no_room_to_repair_on_uneven_hosts.md) could be less than one step's reservation, which no
eviction cures. And it took a host with a dead node for a small one.

**Fix.** The limit goes by the hosts as they are with all nodes up, and is never less than four steps of every stream.

**Test.** `RepairRoom.OnASmallHostLeavesRoomForLargeStepsToFollowOneAnother`.

**Cost.** Where steps are that large, or a node is already down, a lost host's repair may again have to wait for releases.
