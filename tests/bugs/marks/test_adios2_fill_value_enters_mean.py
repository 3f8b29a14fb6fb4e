"""The archive does not see an ADIOS2 variable's `_FillValue`, so a cell that is dry in one of two
steps has the mean 5e19.

Trigger: `sluice archive --mean` of any ADIOS2 model that marks missing values, with default
settings. Exit code 0, and the steps are freed. The control sets KeepBits, with which the plugin
does pass the marks on. Even without --mean, land shows as 1e20.
Cause: `ArrayFor` in bindings/adios2/precision.cpp returns before it declares the marks. All other
attributes stay inside the bytes of `adios2:header:1`, which the archive saves, and even averages,
as if they were a field.
"""

from typing import Any

import numpy as np

from lab import Lab, expect, open_bug
from lab.adios import adios
from lab.archives import archived


@open_bug("adios2_fill_value_enters_mean", "adios2_fill_values_enter_the_mean")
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
