"""Ncmpi_inq_nreqs counts the requests that have been posted and not waited for.

Every rank posts its fields, rank 0 also posts a coordinate, and each then calls ncmpi_wait_all if
it has requests pending. The real library says 4 and 3. Under Sluice it says 1 and 0, so only rank 0
enters the collective wait, and the job hangs for ever. For the same reason the test
nonblocking/i_varn_int64 of PnetCDF fails: "expect 4 pending requests but got 0".

Cause: `Serve` (format/pnetcdf.cpp) serves a request for a record when it is posted, and `inq_misc`
is left to the real driver, which has never heard of it. Nor does it count in
ncmpi_inq_buffer_usage.

Rule: a request stays pending, to every call that can tell, until its wait.
"""

from lab import Lab, expect, open_bug
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  create_with_depth();
  if (!TRIGGER) OK(ncmpi_iput_vara_float(file, OTHER, &x0, &nx, depth, NULL));
  if (TRIGGER && rank == 0) OK(ncmpi_iput_var_float(file, OTHER, depth, NULL));
  for (int record = 0; record < 2; ++record) {
    int pending;
    compute(record);
    OK(ncmpi_iput_vara_double(file, TIME, start, count, &now, NULL));
    OK(ncmpi_iput_vara_float(file, U, start, count, u, NULL));
    OK(ncmpi_iput_vara_float(file, V, start, count, v, NULL));
    OK(ncmpi_inq_nreqs(file, &pending));
    if (pending > 0) OK(ncmpi_wait_all(file, NC_REQ_ALL, NULL, NULL));
  }
  OK(ncmpi_close(file));
"""


@open_bug("posted_records_are_not_pending")
def test_posted_records_are_not_pending(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = "timeout -k 5 40 " + on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
