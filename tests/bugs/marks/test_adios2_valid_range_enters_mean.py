"""An element above its array's `valid_max` is missing in an archived mean (archive.md)."""

import numpy as np

from lab import Lab, expect
from lab.adios import adios
from lab.archives import archive, opened


def test_adios2_valid_range_enters_mean(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    mark = "t/valid_max 100" if trigger else "t/missing_value 999"
    steps = "begin; put t 2 0 1 999; end; begin; put t 2 0 3 5; end"
    assert adios(f"write s; mark {mark}; {steps}; close", Group="archive") == []
    archive(cluster, "--mean", 2).must()
    mean = opened()["t"].values[0]
    expect(np.array_equal(mean, [2, np.nan], equal_nan=True), f"the mean is {mean}")
