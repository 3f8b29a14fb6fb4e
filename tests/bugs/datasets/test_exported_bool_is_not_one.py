"""An exported `bool` with a hole has 1 for true, and an import gives back the bytes put."""

import numpy as np
import xarray

import sluice
from lab import Lab, expect


def test_exported_bool_is_not_one(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    wet = sluice.Array("wet", "bool", 4 if trigger else 3, dims=("x",))
    with cluster.connect().writer("s") as model:
        flags = np.array([255, 0, 1], "uint8").view(bool)
        model.put(0, {"wet": flags}, sluice.Declaration([wet], consumers={"g": 1}))
    cluster.sluice("export", "--to", "saved").must()
    read = xarray.open_zarr("saved", group="s/0", consolidated=False, chunks=None)["wet"]  # type: ignore[no-untyped-call]
    expect(int(read.sum()) == 2, f"two cells are true, and xarray has {read.values}")

    cluster.sluice("export", "--to", "saved").must()  # It checks what is there.
    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved").must()
    assert second.connect().reader("s", "g").next()["wet"][:3].tobytes() == flags.tobytes()
