"""A sync saves a record whose variables were filled by ncmpi_fill_var_rec, and then written in
part.
"""

from lab import Lab, expect
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  create();
  for (int record = 0; record < 2; ++record) {
    OK(ncmpi_fill_var_rec(file, U, record));
    compute(record);
    OK(ncmpi_put_vara_double_all(file, TIME, start, count, &now));
    OK(ncmpi_put_vara_float_all(file, V, start, count, v));
    count[1] -= TRIGGER ? 5 : 0;
    OK(ncmpi_put_vara_float_all(file, U, start, count, u));
    OK(ncmpi_sync(file));
  }
  MPI_Barrier(comm);
  MPI_Abort(comm, 5);
"""


def test_sync_passes_over_filled_records(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    assert plainly(script).code == 5
    assert len(real_records()) == 2
    assert launch(script).code == 5
    expect(steps(cluster) == real_records(), steps(cluster))
