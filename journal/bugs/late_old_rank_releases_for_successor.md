# late_old_rank_releases_for_successor

**Fixed.** **Found by** a model, testing groups that grow with random chains of jobs.

**How it shows.** The model declares a larger group. A rank of the old job then starts late, or starts again after a crash, and releases a step of the backlog. The job stops before it reaches a step that declares the larger group, as the manual then asked. That rank's successor never gets the step, which is freed with its new part unread, and with no error.

**Cause.** `NoteRestarted` takes any new reader for one of the larger job. As in [old_job_reads_step_of_grown_group](old_job_reads_step_of_grown_group.md), a reader does not say how large its job is.

**Fix.** [Readers say their size](../readers-sizes.md), and the successor's first call voids the releases of any other.

**Tests.** `test_late_old_rank_releases_for_successor`, whose readers now state their sizes.
