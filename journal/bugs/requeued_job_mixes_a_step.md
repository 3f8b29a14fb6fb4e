# requeued_job_mixes_a_step

**Found by** a model, trying real launchers.

**How it showed.** A reader got a step that was half of each start of a requeued Slurm job.

**Cause.** Such a job keeps its id, and numbers its steps from 0 again, so both starts had one name.

**Fix.** No name comes from a launcher any more: [a run is named, and not guessed](../named-writers.md).

**Test.** A case of `test_launchers_name_no_run`.
