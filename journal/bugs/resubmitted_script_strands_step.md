# resubmitted_script_strands_step

**Found by** a model, going through the known issues.

**How it showed.** One job's `sluice put` fills some ranks of a step, and a second job the rest. The step does not open.

**Cause.** A script is [named after its job](scripts_of_two_jobs_mix_a_step.md).

**Fix.** In 0.6.0, [a run is named, and not guessed](../named-writers.md). The step still does not open by itself under a new name, since it could be half of two runs. The second job's put fails after 5 s, in which its other puts might come, and gives the name to continue.

**Tests.** `test_resubmitted_script_strands_step` and `test_next_jobs_script_deadlocks_behind_queue_limit`.
