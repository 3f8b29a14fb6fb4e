"""Holes in an integer or `bool` array stay out of means, also if its first step had none."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import archive, opened


def test_later_holes_are_archived_as_zeros(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    arrays = [sluice.Array("count", "int32", 2, fill=0), sluice.Array("wet", "bool", 2, fill=True)]
    layout = sluice.Declaration(arrays, consumers={"archive": 1})
    with cluster.connect().writer("s") as writer:
        for step, length in enumerate([2, 1] if trigger else [1, 2]):
            count = sluice.Piece("count", np.full(length, 10, "int32"), (0,))
            writer.put(step, [count, sluice.Piece("wet", np.ones(length, bool), (0,))], layout)

    archive(cluster, "--mean", 2, "--min", 2).must()
    row = opened().isel(step=0)
    assert (row["count"].values[0], row.wet[0], row.step_count) == (10, 1, 2)
    got = {name: row[name].values[1].item() for name in ("count", "count_min", "wet", "wet_min")}
    expect(np.isnan(list(got.values())).all(), f"an element with a hole in one step gives {got}")
