"""The archive averages an ADIOS2 variable's `_FillValue` and `missing_value` as data.

Trigger: plain use. An ADIOS2 model gives `ice/_FillValue`, as netCDF programs do, and a cell is
missing in some steps. The mean of 2 and a missing value is -498.5, the minimum -999, and the exit
code 0. No variable of the store has that attribute, or its units or scaling, so xarray masks
nothing in plain steps either. With the parameter `KeepBits`, the same model's mean is right.
Cause: `ArrayFor` in bindings/adios2/precision.cpp copies the marks into the declaration only for
arrays that it rounds. All other attributes lie in the array `adios2:header:1`, which the archive
does not understand, and averages too.
"""

from typing import Any

import numpy as np

from lab import Lab, expect, open_bug
from lab.adios import adios
from lab.archives import archive, opened


@open_bug("adios2_fill_values_enter_the_mean", "adios2_fill_value_enters_mean")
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
