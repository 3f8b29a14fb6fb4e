"""Arrays "that are named after their only axis are stored once", and `sluice convert` writes "the
grid that CDO expects" (docs/archive.md).

A file with no unlimited dimension has a wind on one pressure level, `plev = 1`.

Right: CDO finds the wind at 85000 Pa in the converted file, as in the real one. It finds it on
level 1, and takes the pressure for a second field: the file has `plev(time, plev_)` and `ua(time,
plev_, lat, lon)`. So `cdo sellevel,85000` and xarray's `sel(plev=85000)` fail.

Cause: `Layout::Of` in bindings/netcdf/layer/layout.cpp makes no array fixed in a file that is one
step, and `IsCoordinateOfItsAxis` in src/dataset/roles.cpp takes every axis of one place for a time.
`Names::ForAxis` in src/archive/series/catalog.cpp then renames the axis.
"""

from pathlib import Path

from lab import SLUICE, Lab, expect, open_bug, run
from lab.netcdf_files import cdo, convert

FILE = """netcdf his {{
dimensions: time = {length}; plev = 1; lat = 2; lon = 2;
variables:
  double time(time); time:units = "days since 2001-01-01";
  double plev(plev); plev:units = "Pa"; plev:axis = "Z"; plev:positive = "down";
  double lat(lat); lat:units = "degrees_north";
  double lon(lon); lon:units = "degrees_east";
  float ua(time, plev, lat, lon);
data:
  time = 0; plev = 85000; lat = 0, 10; lon = 0, 10; ua = 1, 2, 3, 4;
}}"""


@open_bug("one_step_file_loses_its_only_level")
def test_one_step_file_loses_its_only_level(lab: Lab, trigger: bool) -> None:
    lab.up()
    Path("model.cdl").write_text(FILE.format(length=1 if trigger else "UNLIMITED"))
    run("ncgen", "-o", "real.nc", "model.cdl").must()
    assert cdo("showlevel", "-selname,ua", "real.nc") == ["85000"]
    model = ["ncgen", "-o", "his.nc", "model.cdl"]
    run(SLUICE, "run", "--netcdf", "his.nc", "--archive", "out", "--", *model).must()

    convert(folder="out/his.zarr").must()

    levels = cdo("showlevel", "-selname,ua", "out.nc")
    expect(levels == ["85000"], f"the wind is on the level {levels}")
