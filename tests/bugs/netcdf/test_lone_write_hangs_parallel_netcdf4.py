"""With parallel netCDF-4, an independent write needs no other rank."""

from lab import Lab, expect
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


def test_lone_write_hangs_parallel_netcdf4(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = "timeout -k 5 40 " + on(2, build(BODY, trigger, frame=NETCDF4))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), steps(cluster))
