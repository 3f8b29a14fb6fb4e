"""A converted file has the model's own axes, even one that a variable is named like."""

import sys

import netCDF4

from lab import Lab, expect, run
from lab.netcdf_files import convert

MODEL = """
import sys, netCDF4
with netCDF4.Dataset(sys.argv[1], "w") as file:
    for name, length in ("time", None), ("z", 3), ("x", 2):
        file.createDimension(name, length)
    file.createVariable("time", "f8", ("time",)).units = "days since 2026-01-01"
    depth = file.createVariable(sys.argv[2], "f4", ("time", "z", "x"))
    temp = file.createVariable("temp", "f4", ("time", "z", "x"))
    for day in range(2):
        file["time"][day] = day
        depth[day] = [[1 + day], [2 + day], [3 + day]]
        temp[day] = [[12], [10], [8]]
"""


def axes_of_mean(path: str) -> tuple[str, ...]:
    run("ncwa", "-O", "-a", "z,x", "-v", "temp", path, "mean.nc").must()
    with netCDF4.Dataset("mean.nc") as file:
        return tuple(file["temp"].dimensions)


def test_converted_file_renames_vertical_axis(lab: Lab, trigger: bool) -> None:
    depth = "z" if trigger else "depth"
    run(sys.executable, "-c", MODEL, "own.nc", depth).must()
    assert axes_of_mean("own.nc") == ("time",)

    cluster = lab.up("--nodes", 3, "--flash", 0)
    launch = ("run", "--netcdf", "his.nc", "--archive", "out", "--")
    cluster.sluice(*launch, sys.executable, "-c", MODEL, "his.nc", depth).must()
    convert(folder="out/his.zarr").must()
    axes = axes_of_mean("out.nc")
    expect(axes == ("time",), f"the mean over z and x still has the axes {axes}")
