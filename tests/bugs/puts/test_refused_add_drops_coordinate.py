"""A Dataset brings its coordinates, unless a put that was not refused has given them."""

import numpy as np
import pytest
import xarray as xr

import sluice
from lab import Lab, expect

LAYOUT = sluice.Declaration(
    [sluice.Array(name, "float64", 2, dims=("x",), fill=-1) for name in ("x", "level")],
    consumers={"maps": 1},
)


def test_refused_add_drops_coordinate(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    writer = client.writer("s")
    with pytest.raises(sluice.errors.InvalidArgumentError), writer.begin(0, LAYOUT) as draft:
        draft.add({"x" if trigger else "level": np.array([10, 20])})
    with writer.begin(0, LAYOUT) as draft:
        draft.add(xr.Dataset({"level": ("x", [1.0, 2.0])}, coords={"x": [10.0, 20.0]}))  # type: ignore[arg-type]
    got = client.reader("s", "maps").next()["x"][...]
    expect(got.tolist() == [10, 20], f"the step has x = {got}")
