# adios2_inherited_rank_discards_turn

**Found by** a model, reading the code.

**How it showed.** Ranks that took turns to append through a serial ADIOS2, with `FirstStep`, discarded each other's
outputs. Their variables were as under MPICH's `mpiexec` inside Slurm with PMIx.

**Cause.** All of a host's ranks inherit one `PMIX_RANK`, so the second passed for a restart of the first.

**Fix.** If the Slurm task itself began with that variable, an inner launcher's `PMI_RANK` comes first.

**Test.** `test_adios2_inherited_rank_discards_turn`.

**Cost.** None.

**Since 0.6.0** no launcher's variable or process's age counts. The plugin is [told, or refuses](../adios2-turns.md).
