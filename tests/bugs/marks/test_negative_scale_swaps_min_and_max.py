"""For a packed array with a negative `scale_factor`, `NAME_min` holds the maxima and `NAME_max` the
minima.

Trigger: `--min` or `--max` of an array whose `scale_factor` is below zero. CF allows that, and some
netCDF packers write it by default. With only one of the two options, the wanted extreme is lost for
good. The exit code is 0.
Cause: `Add` in src/archive/series/sums.cpp compares the stored numbers, and catalog.cpp (Variable)
hands the scaling on to readers.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import archive, opened


@open_bug("negative_scale_swaps_min_and_max")
def test_negative_scale_swaps_min_and_max(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    scale = -0.5 if trigger else 0.5
    packed = sluice.Array("sst", "int16", attrs={"scale_factor": scale, "add_offset": 20.0})
    layout = sluice.Declaration([packed], consumers={"archive": 1})
    with cluster.connect().writer("s") as writer:
        for step, degrees in enumerate([18, 25]):
            writer.put(step, {"sst": np.int16((degrees - 20) / scale)}, layout)

    if archive(cluster, "--min", 2, "--max", 2).code != 0:
        expect(cluster.steps() == [0, 1], "the steps were refused, but released")
        return
    store = opened()
    got = store.sst_min.item(), store.sst_max.item()
    expect(got == (18, 25), f"the minimum and maximum of 18 and 25 degrees are {got}")
