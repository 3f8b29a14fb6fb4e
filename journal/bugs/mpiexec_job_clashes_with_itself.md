# mpiexec_job_clashes_with_itself

**Found by** a model, testing the fixes of mixed runs.

**How it showed.** A job under `mpiexec` took over from a running one, and its own ranks were refused as two copies. No release had this.

**Cause.** Its ranks [now have names with and without a step](two_mpiexecs_in_one_job_mix_a_step.md), which the rules of a clash still compared as texts.

**Fix.** Those rules match names as the others do.

**Cost.** None.

**Tests.** `test_mpiexec_job_clashes_with_itself`.
