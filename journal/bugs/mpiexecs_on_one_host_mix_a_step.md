# mpiexecs_on_one_host_mix_a_step

**Found by** a model, going through the known issues.

**How it showed.** Two launches of MPICH's `mpiexec` in one job completed a step together, since their ranks had the same variables.

**Cause.** MPICH sets no variable that names a launch.

**Fix.** Its ranks descend from a `hydra_pmi_proxy`, whose command line has the address of their `mpiexec`. In MPICH 5.0 that was the same for all proxies of a launch. A hash of it is added to the job's name.

It does not replace Slurm's step, since a site that fixes the ports gives successive launches one address. A name without it matches any, so a rank that cannot see its proxy is not shut out.

**Cost.** Programs must be linked again. Two launches of full size that are meant to fill one step need `$SLUICE_RUN`, as under Open MPI.

**Test.** `test_mpiexecs_on_one_host_mix_a_step`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. Its test became a case of `test_launchers_name_no_run`.
