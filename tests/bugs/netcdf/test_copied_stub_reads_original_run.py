"""The stub in a copy of a run's folder gives the copy's own values, not a later experiment's."""

import sys
from pathlib import Path

from lab import SLUICE, Lab, expect, run, shell

MODEL = """
import sys, netCDF4
first, warming = map(int, sys.argv[1:])
with netCDF4.Dataset("his.nc", "a" if first else "w") as file:
    if not first:
        file.createDimension("time", None)
        file.createDimension("x", 300)
        file.createVariable("time", "f8", ("time",)).units = "days since 2026-01-01"
        file.createVariable("sst", "f4", ("time", "x"))
    for day in range(first, 4):
        file["time"][day] = day
        file["sst"][day] = day + warming
"""
READER = "import sys, netCDF4; print(*netCDF4.Dataset(sys.argv[1])['sst'][:, 0].astype(int))"


def test_copied_stub_reads_original_run(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3, "--flash", 0)
    Path("case").mkdir()
    launch = (SLUICE, "run", "--netcdf", "his.nc", "--archive", "out", "--", sys.executable, "-c")
    run(*launch, MODEL, 0, 0, cwd=Path("case")).must()
    shell("cp -a case control")
    if trigger:
        run(*launch, MODEL, 2, 100, cwd=Path("case")).must()

    read = ("env", "-u", "SLUICE_CLUSTER", SLUICE, "run", "--netcdf", "--", sys.executable, "-c")
    assert run(*read, READER, "control/out/his.zarr").must().text.strip() == "0 1 2 3"
    stub = run(*read, READER, "control/his.nc")
    values = stub.text.strip()
    expect(stub.code != 0 or values == "0 1 2 3", f"the control run has {values}")
