"""A whole record does not hold up later ones because a variable was defined after it."""

from lab import Lab, expect
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  int w = -1;
  create();
  for (int record = 0; record < 4; ++record) {
    if (record == (TRIGGER ? 1 : 2)) {
      OK(ncmpi_redef(file));
      OK(ncmpi_def_var(file, "w", NC_FLOAT, 2, dims, &w));
      OK(ncmpi_enddef(file));
    }
    put_record(record);
    if (w >= 0) OK(ncmpi_put_vara_float_all(file, w, start, count, u));
    if (record > 0) OK(ncmpi_sync(file));
  }
  OK(ncmpi_close(file));
"""


def test_variable_added_after_first_shared_record(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster)[2:] == real_records()[2:], steps(cluster))
