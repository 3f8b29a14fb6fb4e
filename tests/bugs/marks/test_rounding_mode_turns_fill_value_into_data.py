"""A put knows its array's fill value under any rounding mode."""

import ctypes

import numpy as np

import sluice
from lab import Lab, expect

TO_NEAREST, UPWARD = 0, 0x800  # On x86.
LAND = -999.9


def test_rounding_mode_turns_fill_value_into_data(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    sst = sluice.Array("sst", "float32", 2, fill=LAND, convertible=True)
    layout = sluice.Declaration([sst], consumers={"g": 1})
    values = np.array([LAND, 20.0])

    set_rounding = ctypes.CDLL("libm.so.6").fesetround
    assert set_rounding(UPWARD if trigger else TO_NEAREST) == 0
    with cluster.connect().writer("s") as writer:
        writer.put(0, {"sst": values}, layout)
    set_rounding(TO_NEAREST)

    read = cluster.connect().reader("s", "g").open(0)["sst"]
    expect(read[0] == read.fill, f"land is {float(read[0])}, and the mean {read.statistics().mean}")
