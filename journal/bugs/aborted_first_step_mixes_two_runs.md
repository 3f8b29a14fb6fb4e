# aborted_first_step_mixes_two_runs

**Found by** a model, testing the fixes.

**How it showed.** A new job's complete first step was aborted, and `--replace` left the old run's step in the mean.

**Cause.** Every aborted first step counted as a false start.

**Fix.** It does only if the stream has a rewind to a later step.

**Test.** `test_aborted_first_step_mixes_two_runs`.

**Cost.** None.
