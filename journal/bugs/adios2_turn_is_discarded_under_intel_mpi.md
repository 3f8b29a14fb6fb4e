# adios2_turn_is_discarded_under_intel_mpi

**Found by** a model, with Intel MPI 2021.17 under Slurm 22.05.

**How it showed.** Ranks with a serial ADIOS2 took turns to append. Rank 1's `Open` discarded rank 0's output, and both exited with 0.

**Cause.** The fix of [adios2_inherited_rank_discards_turn](adios2_inherited_rank_discards_turn.md) looked for `PMIX_RANK` in the process that `SLURM_TASK_PID` names. Under Intel MPI that is the job's script, which has none.

**Fix.** The plugin reads no launcher's variable. It is [told, or refuses](../adios2-turns.md).

**Test.** `test_adios2_turn_is_discarded_under_intel_mpi`, which sets the variables by hand. Intel MPI itself was not run again.
