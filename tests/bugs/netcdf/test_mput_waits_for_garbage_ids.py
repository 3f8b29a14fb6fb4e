"""The only calls of PnetCDF that are refused are `vard` and ncmpi_cancel.

ncmpi_mput_vara_float_all of two record variables gives NC_EINVAL_REQUEST, "Invalid nonblocking
request ID", and the model aborts. The real library writes them. All `mput` and `mget` calls take
that path.

Cause: `Serve` (format/pnetcdf.cpp) never stores a request id, and relies on the dispatcher having
set NC_REQ_NULL. That of the `mput` and `mget` calls hands the driver memory fresh from malloc, and
then waits for whatever is in it.

Rule: a driver entry sets every result that the real entry sets.
"""

from lab import Lab, expect, open_bug
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  create();
  for (int record = 0; record < 3; ++record) {
    int ids[2] = {U, V};
    MPI_Offset *starts[2] = {start, start}, *counts[2] = {count, count};
    float* fields[2] = {u, v};
    compute(record);
    OK(ncmpi_put_vara_double_all(file, TIME, start, count, &now));
    if (TRIGGER) {
      OK(ncmpi_mput_vara_float_all(file, 2, ids, starts, counts, fields));
    } else {
      put_fields();
    }
  }
  OK(ncmpi_close(file));
"""


@open_bug("mput_waits_for_garbage_ids")
def test_mput_waits_for_garbage_ids(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
