"""An array with an axis of length 0, of any type, passes through every tool or is refused."""

import netCDF4
import numpy as np
import xarray

import sluice
from lab import SLUICE, Lab, Outcome, run
from lab.archives import opened

TYPES = ["text", "bool", "int8", "uint16", "int64", "float16", "float32", "complex128"]
SHAPES = [(0,), (0, 3), (3, 0)]


def limited(*words: object) -> Outcome:
    return run("prlimit", "--data=2000000000", SLUICE, *words).must()


def test_empty_arrays(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    empty = [
        sluice.Array(f"{dtype}_{number}_{fixed}", dtype, shape, fixed=fixed)
        for dtype in TYPES
        for number, shape in enumerate(SHAPES)
        for fixed in (False, True)
    ]
    groups = {"archive": 1, "means": 1}
    declared = sluice.Declaration([*empty, sluice.Array("a", "float32")], consumers=groups)
    with cluster.connect().writer("s") as model:
        for step in range(2):
            values = {each.name: np.zeros(each.shape, each.dtype) for each in empty[::3]}
            model.put(step, values | {"a": np.float32(step)}, declared)
    limited("export", "--to", "saved")
    cluster = lab.up("--nodes", 3, name="second")
    limited("import", "--from", "saved")
    # In netCDF only an unlimited dimension is empty, and a view has just one.
    assert "cannot show" in run(SLUICE, "run", "--netcdf", "--", "ncdump", "sluice:s").err
    assert xarray.open_dataset("s", engine="sluice", concat_characters=False).load().a[1] == 1

    limited("archive", "s", "--to", "out")
    limited("archive", "s", "--to", "means", "--group", "means", "--mean", 2)
    for folder, wanted in ("out", [0, 1]), ("means", [0.5]):
        assert opened(folder, concat_characters=False).a.values.tolist() == wanted
        limited("convert", folder, "--to", f"{folder}.nc")
        with netCDF4.Dataset(f"{folder}.nc") as file:
            assert file["a"][:].tolist() == wanted
            assert all(file[each.name].size == 0 for each in empty)
