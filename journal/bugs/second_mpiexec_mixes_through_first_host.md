# second_mpiexec_mixes_through_first_host

**Found by** a model, testing the fixes of mixed runs. It set the variables by hand.

**How it showed.** A Slurm job ran `mpiexec` again after a crash, with no rewind. A rank of the second launch that knew no Slurm step completed the first one's step.

**Cause.** [A name without a step matches every step of its job](two_mpiexecs_in_one_job_mix_a_step.md), as it must for the ranks of one launch.

**Open.** Such a rank needs a name from the launcher itself. Setting `$SLUICE_RUN` avoids it.

**Test.** `test_second_mpiexec_mixes_through_first_host`.
