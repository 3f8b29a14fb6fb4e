# grown_group_deadlocks_two_streams

**Fixed.** **Found by** a model, testing the fix of [slow_successor_of_old_rank_skips_step](slow_successor_of_old_rank_skips_step.md).

**How it shows.** A rank is added to an analysis of two streams while one of them is full. The old rank releases the backlog and waits on the other stream, and then the added rank releases it too. No step is freed. The model gets `backpressure`, which says that step 0 must be released, and never puts the step that the analysis waits for.

**Cause.** That fix keeps an old rank's releases in doubt until it next calls on the same stream (`NoteReleaseByOldJob`, `Gateway::NoteRunsOn`). A rank that waits for anything else that needs the model makes no such call. Before that fix, these releases counted at once.

**Why it stayed in 0.5.0.** Undoing that fix would free a step with a part unread, which is worse than a wait. A wait on another stream would do as a sign if it came from the same client, but the ledger does not note whose a release was. That was not built.

**Fix.** [Readers say their size](../readers-sizes.md), so a release counts at once or is refused. The old rank opens new readers.

**Tests.** `test_grown_group_deadlocks_two_streams`.
