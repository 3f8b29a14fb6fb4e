# adios2_finished_rank_ends_stream

**Found by** a model, testing the fixes of the clients and the archive.

**How it showed.** With `EndOfStream=Exit`, one rank entered `MPI_Finalize` while another had an output to come. The
reader ended without it.

**Cause.** Each rank ends the streams that it holds, and under `Exit` nothing checked for a reader that had left.

**Fix.** At first, only that check was added, so the `Append` threw. Now a stream that all of the job's ranks have opened ends
at their exit, which follows every rank's last turn.

**Test.** `test_adios2_finished_rank_ends_stream`.

**Cost.** Ranks that [never opened it together](adios2_part_of_job_ends_stream.md) still need a barrier before `MPI_Finalize`.
