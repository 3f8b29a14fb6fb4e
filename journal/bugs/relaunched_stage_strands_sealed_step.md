# relaunched_stage_strands_sealed_step

**Found by** a model, testing the clients.

**How it shows.** A stage of two ranks reads, puts and releases. It loses a rank and is launched again, with no `$SLUICE_RUN`. Both parts of its step are acknowledged and its input is freed, but the step does not open. No release had this.

**Cause.** A new run must [repeat the dead one's puts](mistyped_rewind_mixes_two_runs.md). The rank that had finished has released its input, and cannot.

**What was tried.** A rank adopted its old part when it closed, when it closed at the end of its input, when it began a later step, and when it sealed one or waited for its room. Each rule opened a mixed step: see [the first](refused_rank_adopts_dead_runs_part.md), [the second](reading_settings_makes_close_adopt.md) and [the last](wait_for_room_adopts_dead_runs_part.md).

**Why no rule can open it.** Take any calls that the relaunched stage has made when a rule opens its step. A model that is restarted without a rewind can make the same calls, with the same bytes, and then put other values for that step, or die before it does. The rule would open that step too, half of each run. The two differ only in what their user means, and `$SLUICE_RUN` says that.

**Fix.** In 0.6.0, [a run is named, and not guessed](../named-writers.md). The step still does not open by itself under a new name, since it could be half of two runs. But the new launch is refused before it adds anything, and is told the name that finishes the step.

**Tests.** `test_relaunched_stage_strands_sealed_step` follows that advice. The simulator has `RelaunchedStage.CanAlwaysGoOnUnderItsFirstName`.
