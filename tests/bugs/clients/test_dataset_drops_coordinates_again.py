"""A lone writer's Dataset brings its coordinates, however its step is declared and sealed."""

from typing import Any

import numpy as np
import xarray

import sluice
from lab import Lab, expect


def test_dataset_drops_coordinates_again(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    arrays = [
        sluice.Array(name, "float64", 3, dims=("lat",), fill=np.nan) for name in ("lat", "t", "u")
    ]
    layout = sluice.Declaration(arrays, participants=1, consumers={"g": 1})
    data: Any = xarray.Dataset(
        {name: ("lat", np.ones(3)) for name in "tu"}, {"lat": [10.0, 20.0, 30.0]}
    )
    writer = client.writer("s", 0)
    writer.put(0, data, layout)
    if trigger:
        client.declare("s", 1, layout)
        writer.put(1, data)
        writer.put(2, data, layout, seal=False)
        writer.put(2, {})
        writer.put(3, data[["t"]], layout, seal=False)
        writer.put(3, data[["u"]], layout)
    reader = client.reader("s", "g")
    got = [reader.open(step)["lat"][:].tolist() for step in range(4 if trigger else 1)]
    expect(all(lat == [10, 20, 30] for lat in got), f"the steps' latitudes are {got}")
