# ranks_that_init_mpi_alone_block_each_other

**Found by** a model, testing with other software.

**How it showed.** Ranks were started with no launcher, and each initialized Open MPI. They were taken for copies of the model, and no step completed.

**Cause.** `MPI_Init` gave each process a `PMIX_NAMESPACE` of its own, which passed for a launch of unknown size.

**Fix.** That variable alone names a run only if the process was started with it.

**Cost.** Programs must be linked again to gain the fix.

**Tests.** `test_ranks_that_init_mpi_alone_block_each_other`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. Its test became a case of `test_launchers_name_no_run`.
