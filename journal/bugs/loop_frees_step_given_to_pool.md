# loop_frees_step_given_to_pool

**Found by** a model, testing the Python package.

**How it showed.** A loop that read one value of each step, and gave the step to a thread pool, freed 5 steps of 5 before the pool read them.
`continue` after a get that timed out freed its step too, if an earlier get had succeeded.

**Cause.** Any read counted as permission to release.

**Fix.** [Only `release()` releases](../releasing-in-python.md).

**Test.** `test_loop_frees_step_given_to_pool` and `test_continue_after_a_get_that_timed_out`.

**Cost.** Every loop and block needs `step.release()` or `step.keep()`.
