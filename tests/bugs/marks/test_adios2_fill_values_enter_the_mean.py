"""An ADIOS2 variable's `_FillValue` stays out of an archive's means."""

from typing import Any

import numpy as np

from lab import Lab, expect
from lab.adios import adios
from lab.archives import archive, opened


def test_adios2_fill_values_enter_the_mean(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    steps = "begin; put ice 2 0 1 2; end; begin; put ice 2 0 3 -999; end"
    rounding: dict[str, Any] = {} if trigger else {"KeepBits": 20}
    said = adios(f"write s; mark ice/_FillValue -999; {steps}; close", Group="archive", **rounding)
    assert said == []
    archive(cluster, "--mean", 2).must()
    mean = opened().ice.values[0]
    assert mean[0] == 2
    expect(np.isnan(mean[1]), f"the mean of 2 and a missing value is {mean[1]}")
