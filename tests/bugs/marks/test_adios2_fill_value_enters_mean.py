"""An archive knows which of an ADIOS2 variable's values are missing."""

from typing import Any

import numpy as np

from lab import Lab, expect
from lab.adios import adios
from lab.archives import archived


def test_adios2_fill_value_enters_mean(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    calls = (
        "write s; mark t/_FillValue 1e20; begin; put t 2 0 10 10; end; begin; put t "
        "2 0 1e20 12; end; close"
    )
    rounding: dict[str, Any] = {} if trigger else {"KeepBits": 20}
    assert adios(calls, Group="archive", **rounding) == []

    day = archived(cluster, "--mean", 2)

    assert day is None or day["t"].values[0, 1] == 11
    expect(
        day is None or np.isnan(day["t"].values[0, 0]),
        f"the mean of 10 and missing is {day and day['t'].values[0, 0]}",
    )
