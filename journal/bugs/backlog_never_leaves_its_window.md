# backlog_never_leaves_its_window

**Found by** a model, running [the search for needless waits](../searching-for-needless-waits.md).

**How it showed.** A stream with a monitor and a stopped reader took the room of another stream's largest step, which
then waited for good. So did one with a declared window and steps numbered in tens.

**Cause.** The window has a part for each monitor, and one for a gap in the numbers. The backlog's steps were not
counted as filling all parts, so each new step found room in the window, and the rules for backlogs never applied. Bytes
that counted for the gap were also missing from the floor, which then kept empty room from others' needed steps.

**Fix.** A backlog fills every part of its window. What it passes on to a gap that may never be filled still counts for
its floor.

**Test.** `test_backlog_never_leaves_its_window`, and seeds 2315, 2525 and 8623 in `RoomSearchOfRareSeeds`.

**Cost.** Such backlogs stop as early as any other.
