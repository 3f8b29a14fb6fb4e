# adios2_part_of_job_ends_stream

**Open.** **Found by** a model, reading the plugin.

**How it showed.** With `EndOfStream=Exit`, two ranks took turns without having opened the stream together. The first came to `MPI_Finalize`, and the reader
ended before the second's output, whose `Append` threw. Such a stream also ends cleanly if its program fails after `MPI_Finalize`.

**Cause.** Ranks that have not opened the stream may be its readers, for which `MPI_Finalize` waits. Their calls so far are the same as those of ranks whose turn is to come.

**Why it stays.** To end later [would hang such readers](../when-an-adios2-stream-ends.md#a-failure-after-mpi_finalize). A fix needs readers to say which job they are of.
Until then, use a barrier before `MPI_Finalize`, and fail by `MPI_Abort`.

**Test.** `test_adios2_part_of_job_ends_stream`, which is expected to fail.
