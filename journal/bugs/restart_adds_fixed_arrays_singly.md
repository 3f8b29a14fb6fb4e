# restart_adds_fixed_arrays_singly

**Found by** a test of drafts together with fixed arrays and restarts.

**How it showed.** A rank added its grid, array by array, to its first step. Restarted at a later step that it had sealed, it did so again, and got
`conflict`. Nothing was lost or wrong. With all fixed arrays in one add, or with the same adds in every step, the repeat succeeded.

**Cause.** A repeat is judged put by put. The first time, the writer brought all the fixed arrays in the seal, which is one put.

**Fix.** A writer whose put is refused [tries the earlier writer's cut](../fixed-arrays.md#repeats-that-are-cut-otherwise). A put with a buffer that mixes fixed arrays
with others cannot be parted, so that case is open, as `buffered_repeat_with_fixed_arrays_conflicts`.
So is `restart_before_half_a_grid_conflicts`: a seal tries with all that its writer added and with none, but the step may hold just some.

**Test.** `test_restart_adds_fixed_arrays_singly`.

**Cost.** Up to four more round trips for each such put, in a writer's first step.
