# repeated_mpiexec_never_opens_step

**Found by** a model, testing the fixes of mixed runs.

**How it showed.** A second `mpiexec` of one Slurm job repeated all of a step, and the step never opened. No release had this.

**Cause.** The part of a rank that knew no Slurm step was credited to the first run that matched, which was the dead one.

**Fix.** It is noted under the job's name, and counts for every step of that job.

**Cost.** A launch whose ranks have both kinds of name always keeps these notes, until each step is complete.

**Tests.** `test_repeated_mpiexec_never_opens_step`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. `test_run_that_raised_refuses_its_restart` and the simulator's `SecondRun` cover repeats under a new name.
