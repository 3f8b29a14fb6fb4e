# scripts_of_two_jobs_mix_a_step

**Found by** a model, checking the manual against its history.

**How it showed.** `sluice put` under two Slurm jobs gave a step that had one rank of each.

**Cause.** A script's put ignored its launcher's name, because one script may make many launches.

**Fix.** It is named after its job, so a second job finishes a step only by repeating all of it. The name counts only against other scripts' jobs: a program in the same job may be named by Open MPI or by its user, and a script may put a rank for it.

Refusing the second job at once, as for names that users give, would be louder. But it would also refuse a job that is rerun within the fill timeout.

**Cost.** Scripts of several jobs that fill one step now need `$SLUICE_RUN`. The jobs of an array have no name, since each may be one rank, so those [needed another rule](tasks_of_an_array_mix_a_step.md).

**Tests.** `test_scripts_of_two_jobs_mix_a_step`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. The test remains, under the new rules.
