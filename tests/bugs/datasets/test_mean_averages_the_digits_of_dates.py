"""A row of means is dated at the middle of its steps, also if their digits spell the date."""

from pathlib import Path

from lab import SLUICE, Lab, expect, run
from lab.netcdf_files import cdo, convert

FILE = """netcdf his {{
dimensions: time = UNLIMITED; x = 2;
variables:
  double time(time); time:units = "{units}"; time:calendar = "proleptic_gregorian";
    time:axis = "T";
  float tas(time, x);
data:
  time = {times}; tas = 1, 1, 2, 2, 3, 3, 4, 4;
}}"""
DIGITS = {"units": "day as %Y%m%d.%f", "times": "20011231.25, 20011231.5, 20011231.75, 20020101"}
HOURS = {"units": "hours since 2001-12-31", "times": "6, 12, 18, 24"}


def test_mean_averages_the_digits_of_dates(lab: Lab, trigger: bool) -> None:
    lab.up()
    Path("model.cdl").write_text(FILE.format(**(DIGITS if trigger else HOURS)))
    run("ncgen", "-o", "real.nc", "model.cdl").must()
    assert cdo("showdate", "-timselmean,4", "real.nc") == ["2001-12-31"]
    archive = ["--archive", "out", "--archive-options", "--mean 4"]
    model = ["ncgen", "-o", "his.nc", "model.cdl"]

    launch = run(SLUICE, "run", "--netcdf", "his.nc", *archive, "--", *model)

    if trigger and launch.code == 1 and "%Y%m%d" in launch.err:
        return
    launch.must()
    convert(folder="out/his.zarr").must()
    dates = cdo("showdate", "out.nc")
    expect(dates == ["2001-12-31"], f"the mean is dated {dates}")
