"""An ADIOS2 reader can never get an array that has many holes and no fill value, although holes are
to read as 0.

Trigger: a model puts only its wet cells, with an index list, and they make over 262,144 runs. The
reader's `Get` of the array throws "pieces in one call", and the step comes again at every run. With
`fill=0` it works.
Cause: `FetchTargets` in bindings/adios2/step_reader.cpp turns the get into one piece for each run
between holes, in one call.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.adios import adios


@open_bug("adios2_cannot_read_mesh_with_land")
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
