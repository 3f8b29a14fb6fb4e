# rank_restarted_by_job_script_waits

**Found by** a model, testing writers.

**How it showed.** A job's script ran a dead rank again as a plain process. It was taken for a second copy, and waited for as long as the other ranks lived.

**Cause.** Its name had the job but no step, and so differed from the launch's.

**Fix.** [Such a name matches every step of its job](two_mpiexecs_in_one_job_mix_a_step.md).

**Cost.** None beyond that.

**Tests.** `test_rank_restarted_by_job_script_waits`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. Its test became a case of `test_launchers_name_no_run`.
