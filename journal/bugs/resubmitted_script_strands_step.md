# resubmitted_script_strands_step

**Open.** **Found by** a model, going through the known issues.

**How it showed.** One job's `sluice put` fills some ranks of a step, and a second job the rest. The step does not open.

**Cause.** A script is [named after its job](scripts_of_two_jobs_mix_a_step.md).

**Why it stays.** These are the very calls of two copies that mix a step, and a job has no size by which a lone rank could be told. Waiting loses nothing, and readers are told which ranks to accept. A requeued job keeps its name, and the tasks of an array have none.

**What to do.** Give both jobs one `$SLUICE_RUN`, or repeat the later puts with `--run "script of job ID"`.

**Tests.** `test_resubmitted_script_strands_step` and `test_next_jobs_script_deadlocks_behind_queue_limit`, which are expected to fail.

**Review.** Another model agrees. Opening the step would also open one that two copies had mixed. Nothing is lost, and readers are told.
