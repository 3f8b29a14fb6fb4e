"""A leg that opens a shared file goes on, whatever its number of ranks."""

from lab import Lab, expect
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  if (strcmp(argv[1], "first") == 0) {
    create_with_depth();
    OK(ncmpi_put_vara_float_all(file, OTHER, &x0, &nx, depth));
  } else {
    reopen();
  }
  for (int i = 0; i < atoi(argv[2]); ++i) put_record(records());
  OK(ncmpi_close(file));
"""


def test_other_rank_count_changes_fixed_values(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    model = build(BODY, trigger)
    script = on(2, model, "first", 2) + "; " + on(3 if trigger else 2, model, "next", 1)
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), steps(cluster))


def test_a_leg_of_other_ranks_without_a_record(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    model = build(BODY, trigger)
    launch(on(2, model, "first", 2)).must()
    launched = launch(on(3 if trigger else 2, model, "next", 0))
    expect(launched.code == 0, launched)
