# late_rank_of_one_mpiexec_strands_step

**Found by** a model, testing these fixes.

**How it showed.** A rank sealed and was then paused, or dropped its writer. A late rank of the same launch opened, and the step never did. No release had this.

**Cause.** Any open beside a lost rank was [taken for a second launch](second_mpiexec_mixes_through_first_host.md).

**Fix.** Not if both name one Slurm step, or the lost writer was dropped. A rank that returns has its seal back.

**Cost.** None.

**Tests.** `test_late_rank_of_one_mpiexec_strands_step`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. The test remains, under the new rules.
