"""xarray decodes an archived array as it decodes the live step.

An archive gives float16 a fill value of NaN, and xarray then adds the offset in float16.
"""

import numpy as np

import sluice
from lab import BUILD, Lab, expect, open_bug, run

SHOW = "import xarray; print(float(xarray.open_zarr('saved')['a'][0, 0]))"


@open_bug("xarray_rounds_scaled_halves")
def test_xarray_rounds_scaled_halves(lab: Lab, trigger: bool) -> None:
    dtype = "float16" if trigger else "float32"
    array = sluice.Array("a", dtype, 1, attrs={"add_offset": 256.0})
    cluster = lab.up()
    with cluster.connect().writer("s") as model:
        model.put(0, {"a": np.array([1 / 64], dtype)}, sluice.Declaration([array]))
    cluster.sluice("archive", "s", "--to", "saved").must()
    shown = run(BUILD / "deps/zarr3/bin/python", "-c", SHOW).must().out
    expect(float(shown) == 256 + 1 / 64, shown)
