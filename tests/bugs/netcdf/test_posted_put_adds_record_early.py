"""A posted put adds no record before its wait, so the steps are the real file's records."""

from lab import Lab, expect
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


def test_posted_put_adds_record_early(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
