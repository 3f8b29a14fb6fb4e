# silent_any_of_frees_successors_step

**Found by** a model, testing the fix of [grown_group_deadlocks_full_stream](grown_group_deadlocks_full_stream.md).

**How it showed.** A rank has released a step and waits in `any_of` when its host hangs. The model declares a larger group, and the new job's other ranks finish that step before this rank's successor has made a call. The step is freed with that rank's new part unread, and nobody gets an error.

**Cause.** The gateway takes the dead rank's waiting request for proof that it runs on. `Gateway::Open` calls `NoteRunsOn` only if the client was heard within its lease, but `Gateway::Peek` has no such check.

**Fix.** `NoteRunsOn` makes that check itself, for both.

**Cost.** None.

**Test.** `test_silent_any_of_frees_successors_step`.
