# relaunched_stage_awaits_own_output

**Found by** a model, going through the known issues.

**How it showed.** A stage in a loop is launched again. One rank had put its part and released its input. Its next input comes only once that step is read, and the step waits for the rank to repeat its part.

**Cause.** The rank [cannot repeat its part](relaunched_stage_strands_sealed_step.md).

**Fix.** In 0.6.0, [a run is named, and not guessed](../named-writers.md). The step still does not open by itself under a new name, since it could be half of two runs. The rank that owes makes no call, so the others are told: their puts wait for the fill timeout, and then fail with the name to continue.

**Tests.** `test_relaunched_stage_awaits_own_output`.
