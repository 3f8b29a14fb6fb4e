"""A small variable that two ranks write in turn has the later value."""

from lab import Lab, expect
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  create();
  for (int record = 0; record < 3; ++record) {
    const double guess = -1;
    const int guesses = TRIGGER ? 1 : 0;
    compute(record);
    OK(ncmpi_begin_indep_data(file));
    if (rank == guesses) OK(ncmpi_put_vara_double(file, TIME, start, count, &guess));
    OK(ncmpi_end_indep_data(file));
    MPI_Barrier(comm);
    OK(ncmpi_begin_indep_data(file));
    if (rank != guesses) OK(ncmpi_put_vara_double(file, TIME, start, count, &now));
    OK(ncmpi_end_indep_data(file));
    put_fields();
  }
  OK(ncmpi_close(file));
"""


def test_higher_rank_beats_later_write(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
