"""An edit of a lazy dataset lasts."""

import numpy as np

import sluice
from lab import Lab, expect


def test_lazy_dataset_forgets_edits(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    sst = sluice.Array(
        "sst", "float64", 3, dims="x", attrs={"missing_value": 1e20}
    )  # So xarray decodes it.
    layout = sluice.Declaration([sst], consumers={"g": 1})
    with client.writer("s") as model:
        model.put(0, {"sst": [10.0, 20.0, 0.0]}, layout)

    dataset = client.reader("s", "g").next().to_xarray(lazy=trigger)
    try:
        dataset["sst"].values[2] = np.nan
    except ValueError:  # It is read-only.
        assert trigger
        return
    mean = float(dataset["sst"].mean())
    expect(mean == 15, f"the mean of the sea's 10 and 20 is {mean}")
