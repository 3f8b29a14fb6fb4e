"""The manual's job that takes an unmodified netCDF program to monthly files."""

import shutil
import sys
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
from harness import BUILD, run
from private_site import Site, example, running_site, write_script  # noqa: F401

MODEL = """#!{python}
import netCDF4, numpy as np
with netCDF4.Dataset("his.nc", "w") as file:
    def define(name, dtype, dims, fill=None, **attrs):
        file.createVariable(name, dtype, dims, fill_value=fill).setncatts(attrs)
        return file[name]
    file.setncatts(dict(Conventions="CF-1.8", title="A sea"))
    for name, length in ("time", None), ("lat", 3), ("lon", 4), ("two", 2):
        file.createDimension(name, length)
    time = define("time", "f8", "time", units="days since 2026-01-01", calendar="noleap",
                  standard_name="time", bounds="ends")
    ends = define("ends", "f8", ("time", "two"))
    define("lat", "f8", "lat", units="degrees_north", bounds="edges")[:] = [10, 20, 30]
    define("edges", "f8", ("lat", "two"))[:] = [[5, 15], [15, 25], [25, 35]]
    define("lon", "f8", "lon", units="degrees_east")[:] = [0, 90, 180, 270]
    define("depth", "f8", (), units="m", positive="down")[...] = 2
    sst = define("sst", "f4", ("time", "lat", "lon"), 1e20, units="K", coordinates="depth",
                 cell_methods="time: mean")
    for day in range(65):
        time[day], ends[day] = day + 0.5, [day, day + 1]
        sst[day] = np.ma.masked_less(np.arange(12).reshape(3, 4), 2) + day**2
"""


def header(path: str) -> dict[str, Any]:
    with netCDF4.Dataset(path) as file:
        own = {
            name: (each.dtype, each.dimensions, vars(each)) for name, each in file.variables.items()
        }
        return {**own, **vars(file)}


@pytest.mark.skipif(not (BUILD / "lib/libsluice_netcdf.so").exists(), reason="needs the layer")
@pytest.mark.parametrize("means", [False, True])
def test_a_netcdf_program_reaches_monthly_files(site: Site, means: bool) -> None:
    model = write_script("model", MODEL.format(python=sys.executable))
    run(model)
    shutil.move("his.nc", "own.nc")
    script = example("netcdf.md", 1).replace("./model", "--ntasks=1 --nodes=1 ./model")
    if means:
        script = script.replace("--archive out", "--archive out --archive-options '--mean month'")
    job = site.submit("--nodes=3", write_script("job", script))
    assert site.outcome(job) == "COMPLETED"
    assert site.leftovers() == []

    files = sorted(path.name for path in Path().glob("ocean_*"))
    assert files == [f"ocean_2026-0{month}.nc" for month in (1, 2, 3)]
    for month, name in enumerate(files, 1):
        run("cdo", "-s", *["-monmean"] * means, f"-selmon,{month}", "own.nc", "cdo.nc")
        with netCDF4.Dataset(name) as ours, netCDF4.Dataset("cdo.nc") as theirs:
            assert ours["sst"][:].tolist() == theirs["sst"][:].tolist()
            np.testing.assert_array_equal(ours["ends"], theirs[theirs["time"].bounds])
    # The model follows CF, and the files say all that it said and nothing else of its variables.
    own, ours = header("own.nc"), header(files[0])
    if means:
        ours["sst"][2]["_FillValue"] = own["sst"][2]["_FillValue"]
    assert {name: ours[name] for name in own} == own
