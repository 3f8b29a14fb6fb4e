"""With parallel netCDF-4, an independent write needs no other rank.

The record variables are collective, as they must be. After nc_enddef rank 0 alone writes a
coordinate, and the ranks then meet in a call of their own, here a barrier. That ends at once with
the real library. Under Sluice it hangs for ever, with netCDF 4.9.0 and with 4.10.0.

Cause: the first put or get after a definition calls File::Refresh (`IsInSkeleton` and `Transfer` in
format/format.cpp), and RealFile::Describe (format/real_file.cpp) asks `inq_dim` for the length of
the unlimited dimension. netCDF answers that with an MPI_Allreduce for each collective variable
(`find_var_dim_max_length`), which only rank 0 has entered. Describe does not even use that length.

Rule: an independent call makes no call of the real library that may be collective. Describe the
file in the collective call that ends the definitions, and never ask for that length.
"""

from lab import Lab, expect, open_bug
from lab.parallel_models import NETCDF4, build, launch, on, plainly, real_records, steps

BODY = r"""
  define();
  OK(nc_enddef(file));
  be_collective();
  if (!TRIGGER) OK(nc_put_vara_float(file, DEPTH, &x0, &nx, depth + x0));
  if (TRIGGER && rank == 0) OK(nc_put_var_float(file, DEPTH, depth));
  MPI_Barrier(MPI_COMM_WORLD);
  for (int record = 0; record < 3; ++record) {
    compute(record);
    OK(nc_put_vara_double(file, TIME, start, count, &now));
    put_fields();
  }
  OK(nc_close(file));
"""


@open_bug("lone_write_hangs_parallel_netcdf4")
def test_lone_write_hangs_parallel_netcdf4(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = "timeout -k 5 40 " + on(2, build(BODY, trigger, frame=NETCDF4))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), steps(cluster))
