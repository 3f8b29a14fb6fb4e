"""A row of means is dated at the middle of its steps (docs/archive-reference.md, "Statistics").

ICON, ECHAM and `cdo -a` write the time with the units "day as %Y%m%d.%f". `--mean day` refuses
those, and advises a number of steps.

Right: the mean of 06:00, 12:00, 18:00 and 24:00 on 31 December 2001 is dated 2001-12-31, as by `cdo
timselmean,4`, or else it is refused. The archive exits with 0 and holds 20013448.875, the 48th day
of month 34, which CDO resets to 2001-01-01. Every period that crosses the end of a month gets a
false date, so a later `cdo monmean` misplaces its row.

Cause: `IsTime` in src/dataset/roles.cpp knows this array for a time, and `StatisticsOf` in
src/archive/series/intake.cpp gives it a mean, which `Sums::AddWhole` takes of the bare numbers.
"""

from pathlib import Path

from lab import SLUICE, Lab, expect, open_bug, run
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


@open_bug("mean_averages_the_digits_of_dates")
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
