# earlier_jobs_crash_blames_new_rank

**Found by** a model, testing writers.

**How it showed.** A new job's first step was incomplete 2 ms after its declaration, because a rank of the last job was lost, and its successor had not yet opened.

**Cause.** A lost rank made every step that lacked it overdue at once.

**Fix.** The leader [decides for each step](other_ranks_puts_hide_dead_rank.md). A rank's silence counts from before the declaration only if the step's writers were open when the rank was last heard.

**Cost.** A step of a later job, or one with no put, waits its whole timeout for a rank that is already lost.

**Tests.** `test_earlier_jobs_crash_blames_new_rank`.
