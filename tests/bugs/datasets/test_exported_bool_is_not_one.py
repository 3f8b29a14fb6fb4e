"""An exported `bool` array with a hole reads in xarray as the bytes that were put, such as 255.

Intel's Fortran compilers and `sluice put` can give such bytes for true.

Cause: src/archive/zarr_form.cpp widens such an array to `uint16`, byte by byte, so that an import
can give the bytes back.

Rule: a `bool` is 0 or 1 wherever it is stored as a number. Other bytes, which only an import needs,
go beside the chunk.
"""

import numpy as np
import xarray

import sluice
from lab import Lab, expect, open_bug


@open_bug("exported_bool_is_not_one")
def test_exported_bool_is_not_one(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    wet = sluice.Array("wet", "bool", 4 if trigger else 3, dims=("x",))
    with cluster.connect().writer("s") as model:
        flags = np.array([255, 0, 1], "uint8").view(bool)
        model.put(0, {"wet": flags}, sluice.Declaration([wet], consumers={"g": 1}))
    cluster.sluice("export", "--to", "saved").must()
    read = xarray.open_zarr("saved", group="s/0", consolidated=False, chunks=None)["wet"]  # type: ignore[no-untyped-call]
    expect(int(read.sum()) == 2, f"two cells are true, and xarray has {read.values}")
