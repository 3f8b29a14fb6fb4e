"""The manual says: "Opens its file and appends: the stream goes on", also with another number of
ranks.

A first leg of 2 ranks writes a file with a variable without records of over 1 KiB. A second leg of
3 ranks opens it, and touches no such variable. - In the same launch, its first record gets NC_EIO:
"a variable without records gets other values after a step has carried it". The record is not
delivered. - In a launch of its own, if it ends before its first record is due, the launch fails:
the file "changed its attributes or variables after its last record had left". - If it does append
there, readers get a `rewound`, though no value has changed.

Cause: Shares::LoadBlocks (layer/shares.cpp) hashes the block of each rank with the number of that
rank, so File::FixedValues depends on how many ranks have the file open, or whether it is shared.

Rule: a digest of values must not depend on who holds them.
"""

from lab import Lab, expect, open_bug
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


@open_bug("other_rank_count_changes_fixed_values")
def test_other_rank_count_changes_fixed_values(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    model = build(BODY, trigger)
    script = on(2, model, "first", 2) + "; " + on(3 if trigger else 2, model, "next", 1)
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), steps(cluster))


@open_bug("other_rank_count_changes_fixed_values")
def test_a_leg_of_other_ranks_without_a_record(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    model = build(BODY, trigger)
    launch(on(2, model, "first", 2)).must()
    launched = launch(on(3 if trigger else 2, model, "next", 0))
    expect(launched.code == 0, launched)
