"""A stub gives all records of a variable that a later leg has renamed."""

import sys

from lab import SLUICE, Lab, expect, run
from lab.dated_models import leg, read_after_the_job

NEXT_LEG = """
import sys, netCDF4
with netCDF4.Dataset("his.nc", "a") as file:
    if sys.argv[1] != "u":
        file.renameVariable("u", sys.argv[1])
    file["time"][3] = 3
    file[sys.argv[1]][3] = 4
"""


def test_stub_shows_renamed_variable_as_missing(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    name = "uo" if trigger else "u"
    leg(0, 3, 1, "--archive", "out").must()
    launch = [SLUICE, "run", "--netcdf", "his.nc", "--archive", "out", "--"]
    if run(*launch, sys.executable, "-c", NEXT_LEG, name).code != 0:
        assert trigger
        return
    got = read_after_the_job("his.nc", name)
    assert trigger or got is not None
    expect(got in ([1, 2, 3, 4], None), f"the stub gives {got}, and the file has [1, 2, 3, 4]")
