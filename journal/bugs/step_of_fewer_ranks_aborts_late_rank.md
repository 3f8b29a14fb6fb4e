# step_of_fewer_ranks_aborts_late_rank

**Found by** a model, reading the fix of [unread_partial_steps_fill_memory](unread_partial_steps_fill_memory.md), which caused it.

**How it showed.** A published step of two ranks lacked one, which was alive. The other put the next step alone, and the first was then aborted.

**Cause.** The leader took any later complete step as proof that the missing ranks had gone on, also one that they had no part in.

**Fix.** A later step counts only for its own participants, and only in the same attempt. The last four live steps and the remembered ones are looked at.

**Test.** The scenario `a_step_of_fewer_ranks_shows_nothing_of_the_others`.

**Cost.** If a model restarts on fewer ranks with no rewind, such a step that lacks only the ranks that are gone keeps its room until it is aborted. Counting a lost
rank as gone was rejected: it may only be paused.
