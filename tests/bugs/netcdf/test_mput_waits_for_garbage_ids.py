"""The `mput` calls write record variables as the real library does."""

from lab import Lab, expect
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


def test_mput_waits_for_garbage_ids(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
