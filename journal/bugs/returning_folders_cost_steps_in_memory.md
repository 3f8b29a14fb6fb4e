# returning_folders_cost_steps_in_memory

**Open.** It loses a step, and says so.

**Found by** `test_a_step_in_the_wrong_folders_is_waited_for_too`, which failed once after passing in three full runs.

**How it shows.** A store in which 0.3.0 withheld steps is started with its true folders, then with the wrong ones, and then with the true ones one at a time. No host reboots. The ledger was salvaged all the same,
and the step that was only in memory was `data_lost`. The withheld steps came back whole.

**Cause.** Not known.

**Test.** That test reports an expected failure in the runs that show it.
