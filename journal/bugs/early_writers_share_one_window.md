# early_writers_share_one_window

**Found by** a model, testing room.

**How it showed.** Sixteen members of an ensemble had opened their writers. One ran ahead, and the last of the others found no room for a first step.

**Cause.** A backlog left one step for all streams of unknown size together.

**Fix.** It leaves one for each, also under a quota. That alone still failed at the fifteenth member, because the earlier ones were granted second steps out of that room. New second steps now leave it too. See [the design](../needed-steps.md).

**Test.** `test_early_writers_share_one_window` in tests/bugs/room.

**Cost.** Each writer that is open and has never put shortens other backlogs in memory by one step.
