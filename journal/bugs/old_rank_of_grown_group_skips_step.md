# old_rank_of_grown_group_skips_step

**Found by** a model, testing the fix of [early_rank_of_grown_group_skips_step](early_rank_of_grown_group_skips_step.md).

**How it showed.** The model declared a grown group while the old job still worked through its backlog. An old rank released a step, and the job was replaced by the larger one. That rank alone never got the step, so its new part was freed unread, with no error.

**Cause.** Only the releases from before the declaration were noted as those of another size.

**Fix.** The stream notes which ranks have not restarted since the group grew. Their releases of the backlog are set aside too, and a restart voids them. At first they still [counted until then](slow_successor_of_old_rank_skips_step.md).

**Cost.** One more set of ranks for a group that has grown.

**Tests.** `test_old_rank_of_grown_group_skips_step` and `test_a_new_rank_of_a_grown_group_keeps_its_releases`.
