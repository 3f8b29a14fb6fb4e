"""A restart may write more of a synced record, or less after the rewind that it is advised."""

import re

import pytest

from lab import Lab, expect
from lab.netcdf_models import launch

RULES = "complete = next"
LEVELS = """
def levels(file, record, count):
    file["time"][record] = record
    file["t"][record, :count, 1:-1, 1:-1] = record
"""
KILLED_IN_LEVELS = """
file = netCDF4.Dataset("his.nc", "w")
for name, length in ("time", None), ("z", 3), ("y", 30), ("x", 30):
    file.createDimension(name, length)
file.createVariable("time", "f8", "time")
file.createVariable("t", "f4", ("time", "z", "y", "x"))
levels(file, 0, 3); levels(file, 1, 1)
"""
KILLED = "file = create(); write(file, 0, 1); write(file, 1, 2)\n"


@pytest.mark.parametrize(
    ("killed", "again"),
    [(KILLED, "write(file, 1, 2, 'u')"), (KILLED_IN_LEVELS, "levels(file, 1, 3)")],
    ids=["fewer", "more"],
)
def test_advised_rewind_leaves_the_arrears(
    lab: Lab, trigger: bool, killed: str, again: str
) -> None:
    cluster = lab.up("--nodes", 3)
    if not trigger:  # It writes just what its restart will.
        killed = killed.replace("1, 2)", "1, 2, 'u')").replace("1, 1)", "1, 3)")
    launch(f"{LEVELS}{killed}file.sync(); crash()", rules=RULES)
    restart = f"{LEVELS}with reopen() as file: {again}"
    ended = launch(restart, rules=RULES)
    if advice := re.search(r"sluice rewind '(.*)' (\d+)", ended.err):
        cluster.sluice("rewind", *advice.groups()).must()
        ended = launch(restart, rules=RULES)
    expect(ended.code == 0, ended.err)
