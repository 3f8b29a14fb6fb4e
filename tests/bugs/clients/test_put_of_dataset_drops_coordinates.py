"""A put of an `xarray.Dataset` has its declared coordinates."""

import numpy as np

import sluice
from lab import Lab, expect


def test_put_of_dataset_drops_coordinates(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    arrays = [sluice.Array(name, "float64", 3, dims="lat", fill=np.nan) for name in ("sst", "lat")]
    layout = sluice.Declaration(arrays, consumers={"g": 1})
    with client.writer("raw") as model:
        model.put(0, {"sst": [280.0, 290.0, 300.0], "lat": [60.0, 30.0, 0.0]}, layout)

    step = client.reader("raw", "g").next()
    celsius = step.to_xarray() - 273
    pieces = celsius if trigger else {name: celsius[name] for name in step}
    try:
        with client.writer("celsius") as writer:
            writer.put(0, pieces, step.declaration)
    except (TypeError, sluice.errors.InvalidArgumentError):
        assert trigger
        return
    got = client.reader("celsius", "g").next()["lat"][:].tolist()
    expect(got == [60, 30, 0], f"the dataset had the latitudes [60, 30, 0], and readers get {got}")
