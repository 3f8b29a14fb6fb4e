"""What later rows change is not hidden by what the first ones showed."""

from pathlib import Path

import numpy as np
import xarray

import sluice
from lab import Lab
from lab.archives import archive
from lab.dated_models import TIME
from lab.netcdf_files import cdo, convert, raw


def test_files_are_written_again_once_a_coordinate_moves(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    field = sluice.Array("a", "float32", attrs={"coordinates": "lat"})
    declared = sluice.Declaration([TIME, sluice.Array("lat", "float64"), field])
    for day, lat in enumerate([10.0, 10.0, 12.0]):
        with cluster.connect().writer("s") as model:
            model.put(day, {"time": 24.0 * day, "lat": lat, "a": np.float32(day)}, declared)
        archive(cluster).must()
        convert("--per", "day").must()
    assert [raw(path, "lat") for path in sorted(Path().glob("out_*.nc"))] == [[10], [10], [12]]


def test_each_row_is_masked_by_its_own_range(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    values = np.array([5, 50, 500], "float32")
    with cluster.connect().writer("s") as model:
        for day, most in enumerate([10, 100, 100, None]):
            attrs = {"valid_range": np.array([0, most], "float32")} if most else {}
            field = sluice.Array("a", "float32", 3, dims="x", fill=-1, attrs=attrs)
            model.put(day, {"time": 24.0 * day, "a": values}, sluice.Declaration([TIME, field]))
    sums = [5, 55, 55, 555]
    assert xarray.open_dataset("s", engine="sluice").a.sum("x").values.tolist() == sums
    archive(cluster).must()
    convert().must()
    assert cdo("outputf,%g", "-fldsum", "out.nc") == [*map(str, sums)]
    convert("--per", "day").must()
    days = sorted(Path().glob("out_*.nc"))
    assert [int(cdo("outputf,%g", "-fldsum", day)[0]) for day in days] == sums
    assert raw(days[1], "a") == [values.tolist()]
