"""A coordinate with records keeps them in every converted file, whenever that was written."""

import sys
from pathlib import Path

from lab import Lab, expect, run
from lab.netcdf_files import convert, raw

MODEL = """
import os, sys, netCDF4
month = int(sys.argv[1])
with netCDF4.Dataset("his.nc", "a" if month else "w") as file:
    if not month:
        file.createDimension("time", None)
        file.createDimension("float", 1)
        file.createVariable("time", "f8", ("time",)).units = "days since 2026-01-01"
        file.createVariable("lat", "f4", ("time", "float")).units = "degrees_north"
        file.createVariable("sst", "f4", ("time", "float")).coordinates = "lat"
    file["time"][month] = 15 + 30 * month
    file["lat"][month] = 10 + month
    file["sst"][month] = 20 - month
"""


def test_convert_keeps_file_with_frozen_coordinate(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--flash", 0)
    for month in range(3):
        launch = ("run", "--netcdf", "his.nc", "--archive", "out", "--")
        cluster.sluice(*launch, sys.executable, "-c", MODEL, month).must()
        if trigger or month == 2:
            convert("--per", "month", folder="out/his.zarr", to="ocean.nc").must()
    files = sorted(Path().glob("ocean_*.nc"))
    assert len(files) == 3
    run("ncrcat", *files, "all.nc").must()
    assert raw("all.nc", "sst") == [[20], [19], [18]]
    latitudes = raw("all.nc", "lat")
    expect(latitudes == [[10], [11], [12]], f"the float's track is {latitudes}")
