# second_step_takes_room_under_shared_quota

**Found by** the search for needless waits, in 3 of 15,000 seeds.

**How it showed.** Streams that barely fitted deadlocked. Under a shared quota, a rank ran ahead into a second step, and another stream's next large
step then had no room (seed 14156). After a drain, a backlog took the room of a stream's largest steps (4282), or under a quota that of a second step
which a reader needed (3656).

**Cause.** Room for a stream's largest step bound only backlogs, and not second steps. And it was kept only if it fitted with every margin and beside
the reserve. Otherwise nothing was kept, though the steps would have fitted without those. A second step that lacked only its margin was dropped from
its window in the same way.

**Fix.** A step that readers do not need yet leaves the other streams' floors at their largest size, with no margins, whenever all of those fit. In
the cluster that binds backlogs, since second steps leave the reserve. Under a shared quota it binds second steps too, unless no rank has sealed the
first, and backlogs leave two steps of each stream if those fit.

**Test.** `test_second_step_takes_room_under_shared_quota`, and those seeds in `RoomSearchOfRareSeeds`.

**Cost.** Backlogs are shorter where the largest steps only just fit. Under such a quota, a second step waits until the first is opened. So one
process that puts two steps rank by rank needs a quota that holds both, beside the others' largest steps.
