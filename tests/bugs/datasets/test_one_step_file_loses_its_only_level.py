"""A file with no unlimited dimension keeps a level that is its axis's only one."""

from pathlib import Path

from lab import SLUICE, Lab, expect, run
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
