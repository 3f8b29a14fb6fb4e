# second_step_takes_room_under_shared_quota

**Found by** the search for needless waits, in 3 of 15,000 seeds.

**How it showed.** Streams that barely fitted deadlocked. Under a shared quota, a rank ran ahead into a second step, and another stream's next large
step then had no room (seed 14156). After a drain, a backlog took the room of a stream's largest steps (4282), or under a quota that of a second step
which a reader needed (3656).

**Cause.** Room for a stream's largest step bound only backlogs, and not second steps. And it was kept only if it fitted with every margin and beside
the reserve. Otherwise nothing was kept, though the steps would have fitted without those. A second step that lacked only its margin was dropped from
its window in the same way.

**Fix.** A backlog leaves the other streams' floors at their largest size, with no margins, whenever all of those fit. Under a shared quota it also
leaves two steps of each stream if those fit. That cured 4282 and 3656.

**Still open** for second steps (14156). They too left that room at first, once a rank had sealed the step before. That
[deadlocked a commoner program](one_large_step_takes_window_under_shared_quota.md), and was undone. When the second step asks, nothing shows whether
the other stream's large step will come again, or whether a reader that waits elsewhere needs this one. Holding it only while the first is unfinished
was not tried: it is another guess, which a model with ranks that take turns would defeat. A quota for each stream avoids both deadlocks.

**Test.** 3656 and 4282 are in `RoomSearchOfRareSeeds`. `test_second_step_takes_room_under_shared_quota` and
`RoomSearchOfOpenBugs.SecondStepTakesRoomUnderSharedQuota` are expected to fail.

**Cost.** Backlogs are shorter where the largest steps only just fit.
