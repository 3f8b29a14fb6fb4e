# relaunched_stage_strands_sealed_step

**Open,** as a wait that is reported. **Found by** a model, testing the clients.

**How it shows.** A stage of two ranks reads, puts and releases. It loses a rank and is launched again, with no `$SLUICE_RUN`. Both parts of its step are acknowledged and its input is freed, but the step does not open. No release had this.

**Cause.** A new run must [repeat the dead one's puts](mistyped_rewind_mixes_two_runs.md). The rank that had finished has released its input, and cannot.

**What was tried.** A rank adopted its old part when it closed, when it closed at the end of its input, when it began a later step, and when it sealed one or waited for its room. Each rule opened a mixed step: see [the first](refused_rank_adopts_dead_runs_part.md), [the second](reading_settings_makes_close_adopt.md) and [the last](wait_for_room_adopts_dead_runs_part.md).

**Why no rule can open it.** Take any calls that the relaunched stage has made when a rule opens its step. A model that is restarted without a rewind can make the same calls, with the same bytes, and then put other values for that step, or die before it does. The rule would open that step too, half of each run. The two differ only in what their user means, and `$SLUICE_RUN` says that.

**What was fixed.** The stage used to end cleanly, so its job passed for a success (`relaunched_stage_strands_step_in_silence`). Now the close that ends the stream fails with `conflict`, and gives the command that accepts the part. Readers get `incomplete` with the same advice, and never a clean end. The parts stay until they are accepted, or the step is given up.

An earlier close does not fail. That could end the job while other ranks have yet to put.

**What to do.** Give all launches one `$SLUICE_RUN`, or accept the part.

**Tests.** `test_relaunched_stage_strands_sealed_step` is expected to fail. `test_relaunched_stage_strands_step_in_silence`, `test_only_the_close_that_strands_a_step_fails` and `test_a_rank_may_close_before_another_opens_to_repeat` pass.
