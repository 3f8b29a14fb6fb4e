# slow_successor_of_old_rank_skips_step

**Found by** a model, testing its own fix of [old_rank_of_grown_group_skips_step](old_rank_of_grown_group_skips_step.md).

**How it showed.** An old rank released some of the backlog after its group had grown. The larger job started, and its other ranks finished a step before this rank's successor had made a call. The step was freed with that rank's new part unread.

**Cause.** The old rank's releases counted until it restarted, and each passed for proof that it ran on.

**Fix.** They count only once it releases a step that declares the new size, or goes on reading after the rest of the group has finished. A release by the command still counts at once, since it may be an operator's.

**Cost.** While a group to which ranks were added reads its backlog, each step is freed one release later. A rank that began before the growth and restarts then can get that step again. The last such step stays until the rank next calls on that stream.

**Tests.** `test_slow_successor_of_old_rank_skips_step` and `test_ranks_that_run_on_free_a_grown_groups_backlog`.
