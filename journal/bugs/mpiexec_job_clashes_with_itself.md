# mpiexec_job_clashes_with_itself

**Found by** a model, testing the fixes of mixed runs.

**How it showed.** A job under `mpiexec` took over from a running one, and its own ranks were refused as two copies. No release had this.

**Cause.** Its ranks [now have names with and without a step](two_mpiexecs_in_one_job_mix_a_step.md), which the rules of a clash still compared as texts.

**Fix.** Those rules match names as the others do.

**Cost.** None.

**Tests.** `test_mpiexec_job_clashes_with_itself`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. The test remains, under the new rules.
