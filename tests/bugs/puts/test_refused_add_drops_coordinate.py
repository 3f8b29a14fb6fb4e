"""A Dataset brings its declared coordinates; after an error that is not retryable, begin a new
draft and add everything again.

A draft's add of the coordinate "x" is refused, for its type. The program begins a new draft, and
adds a Dataset that has "x" as a coordinate. The seal succeeds, but readers get the fill value, [-1,
-1], for [10, 20]. A refused `put(..., seal=False)` does the same.

Cause: `Writer._sources` (bindings/python/sluice/_writer.py) has `Coordinates.note` count the names
as given before the call is made, and nothing takes them back when it is refused or its draft is
dropped. `for_seal` then leaves them out.

Rule: only what has been saved, or is still to be repeated, counts as given. A draft keeps its own
notes, which end with it.
"""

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
