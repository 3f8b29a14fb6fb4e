"""A rank may put its part of a Dataset, and leave the coordinates to another put."""

from typing import Any

import numpy as np
import xarray

import sluice
from lab import Lab


def test_dataset_of_a_rank_is_refused(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    axes = {"lat": np.arange(4.0), "lon": np.arange(3.0)}
    arrays = [sluice.Array(name, "float64", len(axis), dims=(name,)) for name, axis in axes.items()]
    arrays.append(sluice.Array("t", "float64", (4, 3), dims=("lat", "lon")))
    layout = sluice.Declaration(arrays, participants=2, consumers={"g": 1})
    whole = xarray.Dataset(
        {"t": (("lat", "lon"), np.arange(12.0).reshape(4, 3))}, axes if trigger else {}
    )
    ranks = [client.writer("s", rank) for rank in (0, 1)]
    ranks[0].put(0, axes, layout, seal=False)
    for row, rank in zip((0, 2), ranks, strict=True):
        part: Any = whole.isel(lat=slice(row, row + 2))
        rank.put(0, part, layout, start=(row, 0))
    assert (client.reader("s", "g").next()["t"][:] == whole.t.values).all()
