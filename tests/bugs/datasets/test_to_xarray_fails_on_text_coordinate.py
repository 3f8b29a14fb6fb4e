"""`to_xarray` joins the letters of a coordinate of texts, as `open_dataset` does."""

import numpy as np

import sluice
from lab import Lab, expect


def test_to_xarray_fails_on_text_coordinate(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    name = "station" if trigger else "name"
    arrays = [
        sluice.Array(name, "text", (2, 4), dims=("station", "letters")),
        sluice.Array("level", "float64", 2, dims=("station",)),
    ]
    layout = sluice.Declaration(arrays, consumers={"maps": 1})
    client.writer("s").put(0, {name: ["Hoy", "Ayr"], "level": np.ones(2)}, layout)
    step = client.reader("s", "maps").next()
    try:
        got = step.to_xarray()[name].values.tolist()
    except ValueError as error:
        got = repr(error)
    expect(got == [b"Hoy", b"Ayr"], got)
