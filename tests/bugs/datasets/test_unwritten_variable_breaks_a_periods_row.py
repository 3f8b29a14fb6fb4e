"""An archive of means is read whole, though an unwritten variable joins it within a period.

That is so for each archive that 0.6.0 left within a period, since it passed such variables over.
"""

import sys

import pytest

from lab import SLUICE, Lab, expect, program_of, run

MODEL = """
import sys, netCDF4
first, end, has_spare = map(int, sys.argv[1:])
with netCDF4.Dataset("his.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
    file.createDimension("time", None)
    file.createDimension("x", 4)
    file.createVariable("time", "f8", "time").units = "days since 2000-01-01"
    for name in ["u", "spare"][: 1 + has_spare]:
        file.createVariable(name, "f4", ("time", "x"))
    for record, day in enumerate(range(first, end)):
        file["time"][record] = day
        file["u"][record] = day
"""


@pytest.mark.parametrize("began_with", ["", "0.6.0"])
def test_unwritten_variable_breaks_a_periods_row(lab: Lab, trigger: bool, began_with: str) -> None:
    def leg(first: int, end: int, has_spare: bool) -> None:
        options = ["--netcdf", "his.nc", "--archive", "out", "--archive-options", "--mean month"]
        model = [sys.executable, "-c", MODEL, first, end, int(has_spare)]
        run(cluster.program, "run", *options, "--", *model).must()

    cluster = lab.up("--nodes", 3, program=program_of(began_with) if began_with else SLUICE)
    restart = 28 if trigger else 31
    leg(26, restart, has_spare=bool(began_with))
    if began_with:
        cluster.upgrade()
    leg(restart, 33, has_spare=True)
    converted = run(SLUICE, "convert", "out/his.zarr", "--to", "means.nc")
    expect(converted.code == 0, converted.err)
