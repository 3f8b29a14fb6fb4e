# dead_runs_seal_counts_for_new_run

**Found by** a model, testing the fixes of mixed runs.

**How it showed.** A dead run's rank had sealed with only a shared value, or with nothing. A new run finished the step, and readers got the old time with the new field.

**Cause.** [The count of what a run has repeated](mistyped_rewind_mixes_two_runs.md) had only puts with boxes.

**Fix.** A run must also have made or repeated every seal. A rank's shared values are compared before it gets to its seal.

**Cost.** None beyond that fix's.

**Tests.** `test_dead_runs_seal_counts_for_new_run`.
