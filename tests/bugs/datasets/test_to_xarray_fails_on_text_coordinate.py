"""`to_xarray` decodes a step as `open_dataset` does, with coordinates.

A step has `char station(station, letters)`, which is how netCDF 3 and xarray itself store a
coordinate of texts, and so what a model's file gives under `sluice run --netcdf`. `open_dataset`
reads such a file with the coordinate [b"Hoy", b"Ayr"]. With Debian 12's xarray, `to_xarray` raises
MissingDimensionsError, also if only the field is asked for, since that brings its coordinate along.

Cause: `to_dataset` (bindings/python/sluice/_xarray.py) makes an `xarray.Dataset` of the raw
letters, and only then calls `decode_cf`. `open_dataset` joins the letters first.

Rule: decode the variables before they become a Dataset, as `conventions.decode_cf_variables` does.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug


@open_bug("to_xarray_fails_on_text_coordinate")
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
