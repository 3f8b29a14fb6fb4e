"""Python refuses a fill value that a narrowing put would take for data."""

import numpy as np

import sluice
from lab import Lab, error_of, expect


def test_long_fill_value_becomes_data(lab: Lab, trigger: bool) -> None:
    land = -999999999.0 if trigger else -999.9
    client = lab.up().connect()

    def put() -> None:
        sst = sluice.Array("sst", "float32", 4, fill=land, convertible=True)
        layout = sluice.Declaration([sst], consumers={"g": 1})
        with client.writer("s") as writer:
            writer.put(0, {"sst": np.array([10, 20, land, 30])}, layout)

    if refusal := error_of(put):
        assert trigger
        assert isinstance(refusal, sluice.errors.InvalidArgumentError)
        return
    step = client.reader("s", "g").next()
    found, shown = step["sst"].statistics(), step.to_xarray()["sst"].values
    expect(found.mean == 20 and np.isnan(shown[2]), f"land counts as sea: {found}, {shown}")
