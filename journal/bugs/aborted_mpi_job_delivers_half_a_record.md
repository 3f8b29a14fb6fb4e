# aborted_mpi_job_delivers_half_a_record

**Found by** a model that tested [the delivery of withheld records](../netcdf-records.md#any-process-can-show-that-the-program-goes-on), before it was released.

**How it showed.** One rank closed its file in mid-record, and another called `MPI_Abort`. If the script went on, readers got the half record as complete, with fill values.

**Cause.** `mpiexec` ends the other ranks with SIGTERM, and any SIGTERM was taken for a pool's.

**Fix.** A process that has started MPI leaves no word of SIGTERM. So its record stays undelivered, and the launch fails.

**Test.** [test_aborted_mpi_job_delivers_half_a_record.py](../../tests/bugs/netcdf/test_aborted_mpi_job_delivers_half_a_record.py).

**Cost.** A pool that an MPI rank has forked needs `complete = close`. A program with no MPI that closes in mid-record, and is then terminated by `timeout` in a script that goes on, still looks like a pool's worker.
