"""An ADIOS2 reader gets an array that has more runs between its holes than one get may have."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.adios import adios


def test_adios2_cannot_read_mesh_with_land(lab: Lab, trigger: bool) -> None:
    client = lab.up("--memory", "256MiB").connect()
    cells = sluice.IndexList(np.arange(0, 600_000, 2))
    array = sluice.Array("t", "float64", 600_000, fill=None if trigger else 0)
    with client.writer("s") as model:
        model.put(
            0,
            {"t": np.ones(len(cells))},
            sluice.Declaration([array], consumers={"adios2": 1}),
            start=cells,
        )
    said = adios("read s; begin; get-later t; end; first; last")
    expect(said == ["1", "0"], f"the reader said {said}")
