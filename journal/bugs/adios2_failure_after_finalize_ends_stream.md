# adios2_failure_after_finalize_ends_stream

**Found by** a model, reading the manual, which admitted it.

**How it showed.** A model with `EndOfStream=Exit` gave up as many do, by `MPI_Finalize` and then an exit with 1. Its reader got a clean end.

**Cause.** The stream ended in `MPI_Finalize`, lest a reader in the same job wait for it.

**Fix.** If all of the job's ranks have opened the stream to write, it [waits for the exit code](../when-an-adios2-stream-ends.md#a-failure-after-mpi_finalize).

**Test.** `test_adios2_failure_after_finalize_ends_stream`, and the one after it for a reader in the same job.

**Cost.** A program that waits for its reader after `MPI_Finalize` needs `EndOfStream=Close`.
