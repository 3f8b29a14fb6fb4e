"""An export's attributes keep their types."""

import json
from pathlib import Path

import numpy as np
import xarray
from moves import save

import sluice
from lab import Lab, expect


def test_export_turns_nan_into_text(lab: Lab) -> None:
    cluster = lab.up()
    marks = {"missing_value": np.nan, "_FillValue": np.nan}
    limits = {"valid_max": np.inf, "range": [-np.inf, np.nan, 1.5], "note": "NaN"}
    arrays = [
        sluice.Array("sst", "float64", 3, dims="x", fill=np.nan, attrs=marks),
        sluice.Array("ice", "float64", 3, dims="x", fill=np.inf, attrs=limits),
    ]
    with cluster.connect().writer("sea") as writer:
        values = {"sst": np.array([4, np.nan, 6]), "ice": np.array([1, np.inf, 0])}
        writer.put(0, values, sluice.Declaration(arrays, consumers={"archive": 1}))
    save(cluster).must()

    step = xarray.open_dataset("saved/sea/0", engine="zarr", consolidated=False).load()
    for name, limit in limits.items():
        np.testing.assert_equal(step["ice"].attrs[name], limit)
    np.testing.assert_equal(step["ice"].values, [1, np.nan, 0])
    step.to_zarr("again")
    bare: list[str] = []
    json.loads(Path("saved/sea/0/sst/.zattrs").read_text(), parse_constant=bare.append)
    expect(not bare, "a mark that masks nothing keeps strict parsers out")


def test_a_mark_is_exported_as_float32_holds_it(lab: Lab) -> None:
    cluster = lab.up()
    sst = sluice.Array("sst", "float32", 2, dims="x", attrs={"missing_value": 1e20})
    values = np.array([4, 1e20], "float32")
    with cluster.connect().writer("sea") as writer:
        writer.put(0, {"sst": values}, sluice.Declaration([sst], consumers={"archive": 1}))
    save(cluster).must()
    mark = json.loads(Path("saved/sea/0/sst/.zattrs").read_text())["missing_value"]
    expect(mark == float(values[1]), "under NumPy 2, xarray compares the mark in float64")
