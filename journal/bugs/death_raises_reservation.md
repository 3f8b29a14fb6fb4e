# death_raises_reservation

**Found by** a model, following a lead.

**How it showed.** On five nodes, a backlog left another stream room for one step of 38 MiB. A node died, and that step waited until the backlog was read: it asked for 76 MiB, and would have taken 57 of the 60 that were free.

**Cause.** A reservation allows for stripes that narrow once more. The backlog had left room for that as it was before the death. [dead_node_stalls_fitting_step](dead_node_stalls_fitting_step.md)
dropped the precaution only for a step that could not have it in an empty cluster.

**Fix.** While a host is down, a stream's oldest step that finds no room with the precaution is admitted without it, if that leaves repair its room.

**Test.** `RepairRoom.AndTheRoomThatABacklogLeftAreEnoughForAnotherStreamsStep`.

**Cost.** If a second node falls silent meanwhile, such a step's puts may wait for it. Once the dead node is removed, the precaution holds again, so the step may wait for the backlog.
