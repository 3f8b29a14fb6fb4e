"""An incomplete record may be overwritten, and then has the later value.

In independent mode rank 1 writes a first guess of a small variable. After ncmpi_end_indep_data and
a barrier, rank 0 writes the final value. The real file has the final one: the times 0, 1 and 2. The
steps have the guess, -1, and the launch exits with 0. Only variables of over 1 KiB are limited.

Cause: Shares::Exchange (layer/shares.cpp) gathers the small writes since the last exchange in the
order of the ranks, and File::Exchange applies them so. Neither ncmpi_end_indep_data nor a barrier
is an exchange.

Rule: within one exchange, refuse different values of several ranks for one element, as for large
variables, and exchange at every collective call so that ordered writes stay in order.
"""

from lab import Lab, expect, open_bug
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


@open_bug("higher_rank_beats_later_write")
def test_higher_rank_beats_later_write(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
