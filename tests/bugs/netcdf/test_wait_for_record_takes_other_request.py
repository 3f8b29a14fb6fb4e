"""A wait completes the requests that it names, and no others."""

from lab import Lab, expect
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  int fixed, field;
  create_with_depth();
  compute(0);
  OK(ncmpi_iput_vara_float(file, OTHER, &x0, &nx, depth, &fixed));
  OK(ncmpi_iput_vara_float(file, U, start, count, u, &field));
  OK(ncmpi_wait_all(file, 1, TRIGGER ? &field : &fixed, NULL));
  OK(ncmpi_wait_all(file, 1, TRIGGER ? &fixed : &field, NULL));
  OK(ncmpi_put_vara_float_all(file, V, start, count, v));
  OK(ncmpi_put_vara_double_all(file, TIME, start, count, &now));
  OK(ncmpi_close(file));
"""


def test_wait_for_record_takes_other_request(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
