"""A field whose only mark is its `_FillValue` opens with that mark alone, so xarray can save it."""

import numpy as np

import sluice
from lab import BUILD, Lab, expect, run
from lab.archives import archived
from lab.models import put_stream


def test_archived_field_cannot_be_saved_again(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    sst = sluice.Array(
        "sst",
        "float32",
        2,
        dims="x",
        fill=None if trigger else 1e20,
        attrs={"_FillValue": np.float32(1e20)},
    )
    put_stream(cluster, [sst], [{"sst": np.array([1e20, 3], "float32")}])
    store = archived(cluster)
    assert store is not None
    assert np.isnan(store["sst"].values[0, 0])

    copy = (
        "import sys, xarray; xarray.open_dataset(sys.argv[1], "
        "engine='zarr').to_zarr(sys.argv[2], zarr_format=2)"
    )
    saved = run(
        BUILD / "deps/zarr3/bin/python",
        "-c",
        copy,
        lab.folder / "out",
        lab.folder / "copy",
        quiet=True,
    )

    expect(saved.code == 0, saved.err[-200:])
