"""A writer with two steps under way may put their coordinates itself."""

from typing import Any

import numpy as np
import xarray

import sluice
from lab import Lab, error_of, expect


def test_dataset_repeats_coordinates(lab: Lab, trigger: bool) -> None:
    writer = lab.up().connect().writer("s", 0)
    arrays = [sluice.Array(name, "float64", 3, dims=("lat",)) for name in ("lat", "t")]
    layout = sluice.Declaration(arrays, participants=1, consumers={"g": 1})
    axes = {"lat": np.arange(3.0)}
    for step in range(2 if trigger else 1):
        writer.put(step, axes, layout, seal=False)
    data: Any = xarray.Dataset({"t": ("lat", np.ones(3))}, axes)
    error = error_of(lambda: writer.put(0, data, layout))
    expect(error is None, error)
