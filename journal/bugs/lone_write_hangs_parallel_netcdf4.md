# lone_write_hangs_parallel_netcdf4

**Found by** a model that tested 0.6.0.

**How it showed.** Rank 0 wrote a coordinate alone after `nc_enddef`, and the job hung for ever.

**Cause.** The first put described the file, and asked for the unlimited dimension's length, which is an `MPI_Allreduce`.

**Fix.** It never asks for that length, which it did not use.

**Test.** [test_lone_write_hangs_parallel_netcdf4.py](../../tests/bugs/netcdf/test_lone_write_hangs_parallel_netcdf4.py).

**Cost.** None.
