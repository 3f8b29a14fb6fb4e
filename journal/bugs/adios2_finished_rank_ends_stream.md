# adios2_finished_rank_ends_stream

**Found by** a model, testing the fixes of the clients and the archive.

**How it showed.** With `EndOfStream=Exit`, one rank entered `MPI_Finalize` while another had an output to come. The
reader ended without it.

**Cause.** Each rank ends the streams that it holds, and under `Exit` nothing checked for a reader that had left.

**Fix.** That check is made under `Exit` too. Ending later, at exit, would hang a job whose reader shares its
`MPI_Finalize`.

**Test.** `test_adios2_finished_rank_ends_stream`.

**Cost.** Such a program needs a barrier before `MPI_Finalize`.
