# last_jobs_close_blames_new_rank

**Found by** a model, testing the fixes of fill timeouts.

**How it showed.** A job's ranks opened and put 2 s apart, with a timeout of 3 s. Its first step was called incomplete, if the job before had closed its writers. No release had this.

**Cause.** A closed rank had [a clock of its own](other_ranks_puts_hide_dead_rank.md), however long ago it had closed.

**Fix.** A close counts only until the stream is reopened.

**Cost.** None.

**Tests.** `test_last_jobs_close_blames_new_rank`.
