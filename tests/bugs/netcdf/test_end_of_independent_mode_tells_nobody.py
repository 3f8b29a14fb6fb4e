"""After ncmpi_end_indep_data, every rank counts the records that any has added."""

from lab import Lab, expect
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  create();
  for (int record = 0; record < 3; ++record) {
    compute(record);
    if (TRIGGER) {
      OK(ncmpi_begin_indep_data(file));
      if (rank == 0) OK(ncmpi_put_vara_double(file, TIME, start, count, &now));
      OK(ncmpi_end_indep_data(file));
    } else {
      OK(ncmpi_put_vara_double_all(file, TIME, start, count, &now));
    }
    for (int i = 0; i < nx; ++i) u[i] = records();
    put_fields();
  }
  OK(ncmpi_close(file));
"""


def test_end_of_independent_mode_tells_nobody(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
