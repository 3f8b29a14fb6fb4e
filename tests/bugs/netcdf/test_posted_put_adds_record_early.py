"""A posted put must not add a record before its wait.

A routine that asks for the number of records, and posts its field there with ncmpi_iput_vara, is
called for three variables, and one ncmpi_wait_all follows. PnetCDF raises the number of records
only in the wait, so the real file has 3 whole records. Under Sluice each post raises it at once, so
the stream has 9 steps, each with one variable and fill values for the others, and the launch exits
with 0. Ranks that posted nothing also see another number than those that did.

Cause: File::Write (layer/file.cpp) raises `untold_end_`, which `driver.inq_dim` in
format/pnetcdf.cpp gives, and `Serve` calls it when a request is posted.

Rule: what a request changes shows to the program only when PnetCDF would complete it, at its wait.
"""

from lab import Lab, expect, open_bug
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  create();
  for (int record = 0; record < 3; ++record) {
    compute(record);
    start[0] = records();
    OK(ncmpi_iput_vara_double(file, TIME, start, count, &now, NULL));
    if (TRIGGER) start[0] = records();
    OK(ncmpi_iput_vara_float(file, U, start, count, u, NULL));
    if (TRIGGER) start[0] = records();
    OK(ncmpi_iput_vara_float(file, V, start, count, v, NULL));
    OK(ncmpi_wait_all(file, NC_REQ_ALL, NULL, NULL));
  }
  OK(ncmpi_close(file));
"""


@open_bug("posted_put_adds_record_early")
def test_posted_put_adds_record_early(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
