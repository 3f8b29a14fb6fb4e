# old_job_reads_step_of_grown_group

**Fixed.** **Found by** a model, fixing [slow_successor_of_old_rank_skips_step](slow_successor_of_old_rank_skips_step.md).

**How it shows.** A job that is to be replaced runs on until it has released a step that declares the larger group. That release counts for its successor, whose new part nobody reads. So do its earlier ones, if the other ranks finish those steps before the successor's first call. An old script does the same with any release.

**Cause.** A reader of a declared group does not say how large its job is.

**Why it stayed in 0.5.0.** These are the calls of a job to which ranks were added, and whose old rank has finished. Waiting would hold that job's steps for ever.

**Fix.** [Readers say their size](../readers-sizes.md), and the old job gets `conflict` at the first step of the larger group.

**Tests.** `test_old_job_reads_step_of_grown_group`, which now demands that refusal.
