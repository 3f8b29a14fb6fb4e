"""Holes in an integer array with `fill=0`, or a `bool` array with any fill value, count as zeros if
the first step had none.

Trigger: plain use. The array declares a fill value, as it must for gets of holes to work, is whole
in the first step, and has holes later. The mean of 10 and a hole is then 5 and the minimum 0, with
a full `step_count` and exit code 0. The same steps in the other order give "missing", as the manual
says. With `bool` and `fill=True`, a hole that every get returns as true is stored as false, also in
an archive of plain steps.
Cause: src/archive/series/catalog.cpp (CheckFits) lets holes pass if the array declares any fill
value, but `Storage` in storage.cpp ignores a fill value that is zero or of `bool`, so the series
has no mark and Prepare writes zeros.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import archive, opened


@open_bug("later_holes_are_archived_as_zeros")
def test_later_holes_are_archived_as_zeros(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    arrays = [sluice.Array("count", "int32", 2, fill=0), sluice.Array("wet", "bool", 2, fill=True)]
    layout = sluice.Declaration(arrays, consumers={"archive": 1})
    with cluster.connect().writer("s") as writer:
        for step, length in enumerate([2, 1] if trigger else [1, 2]):
            count = sluice.Piece("count", np.full(length, 10, "int32"), (0,))
            writer.put(step, [count, sluice.Piece("wet", np.ones(length, bool), (0,))], layout)

    if archive(cluster, "--mean", 2, "--min", 2).code != 0:
        expect(1 in cluster.steps(), "the step was refused, but released")
        return
    row = opened().isel(step=0)
    assert (row["count"].values[0], row.wet[0], row.step_count) == (10, 1, 2)
    got = {name: row[name].values[1].item() for name in ("count", "count_min", "wet", "wet_min")}
    expect(np.isnan(list(got.values())).all(), f"an element with a hole in one step gives {got}")
