# repeated_mpiexec_never_opens_step

**Found by** a model, testing the fixes of mixed runs.

**How it showed.** A second `mpiexec` of one Slurm job repeated all of a step, and the step never opened. No release had this.

**Cause.** The part of a rank that knew no Slurm step was credited to the first run that matched, which was the dead one.

**Fix.** It is noted under the job's name, and counts for every step of that job.

**Cost.** A launch whose ranks have both kinds of name always keeps these notes, until each step is complete.

**Tests.** `test_repeated_mpiexec_never_opens_step`.
