"""A missing time stays missing in xarray, also in a calendar that NumPy lacks."""

import numpy as np
import pytest

import sluice
from lab import BUILD, Lab, expect, run

CURRENT = BUILD / "deps/torch/bin/python"  # Debian's xarray raises instead.
SHOW = """
import sluice
step = sluice.connect().observer("s").open(0)
for lazy in False, True:
    data = step.to_xarray(lazy=lazy)
    for name in data.variables:
        print(name, data[name].values[0].day, *data[name].isnull().values, name in data.coords)
"""


def test_missing_time_reads_as_epoch(lab: Lab, trigger: bool) -> None:
    if run(CURRENT, "-c", "import cftime").code != 0:
        pytest.skip("the Python of PyTorch has no cftime")

    def times(name: str, **attrs: float) -> sluice.Array:
        dims, units = "time", "days since 2000-01-01"
        calendar = {"calendar": "360_day"}
        return sluice.Array(name, "f8", 2, fill=0, dims=dims, units=units, attrs=attrs | calendar)

    second: dict[str, list[float]] = {"time": [], "marked": [-9.0], "nan": [float("nan")]}
    values = {name: np.array([45.0, *(rest if trigger else [46])]) for name, rest in second.items()}
    layout = sluice.Declaration([times("time"), times("marked", _FillValue=-9.0), times("nan")])
    lab.up().connect().writer("s").put(0, values, layout)
    shown = set(run(CURRENT, "-c", SHOW).must().text.splitlines())
    expect(shown == {f"{name} 16 False {trigger} {name == 'time'}" for name in second}, shown)
