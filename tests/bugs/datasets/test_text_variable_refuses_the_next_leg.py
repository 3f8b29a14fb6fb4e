"""A netCDF model with a variable of text goes on in its archive, also across an upgrade."""

import sys

import pytest

from lab import SLUICE, Lab, expect, program_of, run
from lab.archives import steps_in

MODEL = """
import os, sys, netCDF4, numpy
first, end, has_text = map(int, sys.argv[1:])
is_new = not os.path.exists("his.nc")
with netCDF4.Dataset("his.nc", "w" if is_new else "a", format="NETCDF3_64BIT_OFFSET") as file:
    if is_new:
        file.createDimension("time", None)
        file.createDimension("x", 4)
        file.createVariable("time", "f8", "time").units = "hours since 2000-01-01"
        file.createVariable("Times", "S1" if has_text else "i2", ("time", "x"))
    for record in range(first, end):
        file["time"][record] = record
        file["Times"][record] = numpy.frombuffer(b"%04d" % record, "S1" if has_text else "i1")
"""


@pytest.mark.parametrize("began_with", ["", "0.6.0"])
def test_text_variable_refuses_the_next_leg(lab: Lab, trigger: bool, began_with: str) -> None:
    def leg(first: int, end: int) -> int:
        model = [sys.executable, "-c", MODEL, first, end, int(trigger)]
        launch = [cluster.program, "run", "--netcdf", "his.nc", "--archive", "out"]
        return run(*launch, "--", *model).code

    cluster = lab.up("--nodes", 3, program=program_of(began_with) if began_with else SLUICE)
    assert leg(0, 2) == 0
    if began_with:
        cluster.upgrade()
    expect(leg(2, 4) == 0, "the second leg fails")
    expect(steps_in("out/his.zarr") == [0, 1, 2, 3], "the archive lacks records")
