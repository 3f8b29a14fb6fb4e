"""An xarray object with its axes in the wrong order is refused inside a list too."""

import numpy as np
import xarray

import sluice
from lab import Lab, expect


def test_list_of_dataarrays_is_put_transposed(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    layout = sluice.Declaration(
        [sluice.Array("t", "float64", (1, 2, 2), dims=("z", "y", "x"))], consumers={"g": 1}
    )
    level = xarray.DataArray(np.arange(4.0).reshape(2, 2), dims=("x", "y"))
    try:
        client.writer("s").put(0, {"t": [level] if trigger else level.expand_dims("z")}, layout)
    except sluice.errors.InvalidArgumentError:
        return
    got = client.reader("s", "g").next().to_xarray()["t"][0]
    expect(
        bool((got == level).all()),
        f"x=1, y=0 had {level[1, 0].item()}, and reads {got[0, 1].item()}",
    )
