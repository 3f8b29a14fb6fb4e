# relaunched_stage_awaits_own_output

**Open.** **Found by** a model, going through the known issues.

**How it showed.** A stage in a loop is launched again. One rank had put its part and released its input. Its next input comes only once that step is read, and the step waits for the rank to repeat its part.

**Cause.** The rank [cannot repeat its part](relaunched_stage_strands_sealed_step.md).

**Why it stays.** A model that is restarted without a rewind makes the same calls while it waits for its forcing, and then puts other values. Opening the step would give its readers half of each run. Waiting loses nothing, and readers are told which ranks to accept.

**What to do.** Give all launches one `$SLUICE_RUN`.

**Test.** `test_relaunched_stage_awaits_own_output`, which is expected to fail.

**Review.** Another model agrees. The rank may yet put other values, so opening the step could mix two runs. Readers are told.
