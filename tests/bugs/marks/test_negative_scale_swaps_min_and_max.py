"""Minima and maxima are those of the decoded values, whatever the sign of `scale_factor`."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import archive, opened


def test_negative_scale_swaps_min_and_max(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    scale = -0.5 if trigger else 0.5
    packed = sluice.Array("sst", "int16", attrs={"scale_factor": scale, "add_offset": 20.0})
    layout = sluice.Declaration([packed], consumers={"archive": 1})
    with cluster.connect().writer("s") as writer:
        for step, degrees in enumerate([18, 25]):
            writer.put(step, {"sst": np.int16((degrees - 20) / scale)}, layout)

    archive(cluster, "--min", 2, "--max", 2).must()
    store = opened()
    got = store.sst_min.item(), store.sst_max.item()
    expect(got == (18, 25), f"the minimum and maximum of 18 and 25 degrees are {got}")
