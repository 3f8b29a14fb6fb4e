"""ncmpi_inq_nreqs counts the requests that have been posted and not waited for."""

from lab import Lab, expect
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


def test_posted_records_are_not_pending(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = "timeout -k 5 40 " + on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
