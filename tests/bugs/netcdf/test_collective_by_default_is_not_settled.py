"""Ranks learn of a new record in a put that netCDF makes collective by itself, as it does for a
compressed variable.
"""

from lab import Lab, expect
from lab.parallel_models import NETCDF4, build, launch, on, plainly, real_records, steps

BODY = r"""
  define();
  for (int id = TIME; id <= V; ++id) OK(nc_def_var_deflate(file, id, 1, 1, 1));
  OK(nc_enddef(file));
  if (!TRIGGER) be_collective();
  OK(nc_put_vara_float(file, DEPTH, &x0, &nx, depth + x0));
  for (int record = 0; record < 3; ++record) {
    const size_t times = rank == 0 ? 1 : 0;
    compute(record);
    OK(nc_put_vara_double(file, TIME, start, &times, &now));
    const size_t known = records();
    start[0] = known > 0 ? known - 1 : 0;
    put_fields();
  }
  OK(nc_close(file));
"""


def test_collective_by_default_is_not_settled(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger, frame=NETCDF4))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
