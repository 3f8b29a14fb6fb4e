"""Ranks may each write all of a variable with the same values, in any number of calls."""

from lab import Lab, expect
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  create();
  for (int record = 0; record < 3; ++record) {
    const int slices = TRIGGER ? 2 : 1;
    compute(record);
    OK(ncmpi_put_vara_double_all(file, TIME, start, count, &now));
    for (int slice = 0; slice < slices; ++slice) {
      count[1] = N / slices, start[1] = slice * count[1];
      put_fields();
    }
  }
  OK(ncmpi_close(file));
"""


def test_ranks_that_each_write_all_in_slices(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
