# two_mpiexecs_in_one_job_mix_a_step

**Found by** a model, testing with other software.

**How it showed.** Two copies that MPICH's `mpiexec` started in one Slurm job completed a step that was half of each.

**Cause.** Not every rank of such a launch knows its Slurm step, so the client left the step out of the name, and both copies had the job's.

**Fix.** The name has the step wherever the process knows it, and a name without one matches every step of its job.

**Cost.** A launcher that spreads one launch over several Slurm steps now needs `$SLUICE_RUN`. Ranks that know no step, and two launches in one PBS job, are still not told apart. Programs must be linked again to gain the fix.

**Tests.** `test_two_mpiexecs_in_one_job_mix_a_step`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. Its test became a case of `test_launchers_name_no_run`.
