# shared_value_of_dead_run_enters_step

**Found by** a model, testing 0.6.0.

**How it showed.** A step opened with a dead run's shared value and another run's arrays.

**Cause.** What a run owed counted only boxes and seals.

**Fix.** It counts shared values too. Any rank may give one, so only the run's last seal is refused for it.

**Test.** `test_shared_value_of_dead_run_enters_step`.

**Cost.** A set of arrays for each run in a contested step.
