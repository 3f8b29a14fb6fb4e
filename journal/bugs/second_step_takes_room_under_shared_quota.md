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

Second steps (14156) too left that room at first, once a rank had sealed the step before. That
[deadlocked a commoner program](one_large_step_takes_window_under_shared_quota.md), and was undone. They now leave it only while that step is unfinished,
and its missing ranks are in other processes. No reader can need the second step before then, and the hold ends by itself.

The first version also ended the hold when the earlier step expired, for the sake of a program that opens its ranks in turn. Seed 14156 then deadlocked ten
steps later, behind a rank that was merely late. So an expiry ends the hold only if a missing rank has no writer. The search had given all of a job's
ranks one session, which looks like a program whose ranks take turns. Each of its teams now has its own.

To let the large step pass the cap would need no hold, but would break the quota. It was not built.

**Test.** 3656, 4282 and 14156 are in `RoomSearchOfRareSeeds`. `test_second_step_takes_room_under_shared_quota`.

**Cost.** Backlogs are shorter where the largest steps only just fit. There, processes that take turns for several steps at a time must declare
`open_steps`, as their error says.

**Review.** That cost is real: 0.5.0 lets one process put two steps of 22 MiB before the other begins, under 68 MiB shared with a stream that once had 28 MiB of data
in a step. Now it waits. Up to that put, the two programs make the same calls, so one of them must wait. The one that now does needs more than its quota at its
peak, while the other does not. With quotas of 90 to 200 MiB and a stalled backlog, both releases admitted the same steps. See
`test_processes_take_turns_under_shared_quota`.
