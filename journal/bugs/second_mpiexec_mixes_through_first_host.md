# second_mpiexec_mixes_through_first_host

**Found by** a model, testing the fixes of mixed runs.

**How it showed.** An `mpiexec` crashed, and its Slurm job ran another. A rank of the second that knew no Slurm step completed the first one's step, with other values.

**Cause.** That rank's name [matches every step of its job](two_mpiexecs_in_one_job_mix_a_step.md). On one host, or under PBS, all ranks of both launches even have one name.

**Fix.** A client says whether an `mpiexec` started it. Such a launch ends when one rank dies. So if a launch of full size opens a rank that was never closed, or opens any while others are lost, the dead ranks' seals must be repeated.

Calling all earlier parts stale at the first such open was weighed. It would stop a launch whose first rank had already put, where the crashed launch had never opened that rank. Comparing the processes' start times would rest on the hosts' clocks.

**Cost.** Programs must be linked again. The step can still be mixed if the last missing rank puts before any rank that had sealed is lost or opened again, since the ledger then sees only a slow rank of one launch. For MPICH, [the name now tells](mpiexecs_on_one_host_mix_a_step.md).

**Tests.** `test_second_mpiexec_mixes_through_first_host`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. Its test became a case of `test_launchers_name_no_run`.
