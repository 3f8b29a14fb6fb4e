# old_rank_of_grown_group_skips_step

**Found by** a model, testing the fix of [early_rank_of_grown_group_skips_step](early_rank_of_grown_group_skips_step.md).

**How it showed.** The model declared a grown group while the old job still worked through its backlog. An old rank released a step, and the job was replaced by the larger one. That rank alone never got the step, so its new part was freed unread, with no error.

**Cause.** Only the releases from before the declaration were noted as those of another size.

**Fix.** The stream notes which ranks have not restarted since the group grew. Their releases of the backlog count, but a restart voids them while the group still holds the step.

**What stays.** If all other ranks of the new job finish such a step before this one has made its first call, the step is freed. Those are the calls of a job to which ranks were added, whose old rank has finished. The manual says to stop the old job first.

**Cost.** One more set of ranks for a group that has grown.

**Tests.** `test_old_rank_of_grown_group_skips_step` and `test_a_new_rank_of_a_grown_group_keeps_its_releases`.
