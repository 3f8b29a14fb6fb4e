# larger_step_waits_for_other_backlog

**Found by** a model, checking recorded histories.

**How it showed.** A stream with steps of 80 MiB and of 1 MiB stopped for as long as another stream's reader was down.

**Cause.** A window was sized by the step that was declared last, so after a small one the backlog took the large one's room.

**Fix.** Each stream notes its largest step, and other streams' backlogs leave room for that. Windows and first steps do not, or one large step would shut other streams out. See [the design](../needed-steps.md).

**Test.** `test_larger_step_waits_for_other_backlog` in tests/bugs/room.

**Cost.** A stream that once had a large step shortens other backlogs in memory, until it is closed or lapses. A size that it has never had is still not foreseen.
