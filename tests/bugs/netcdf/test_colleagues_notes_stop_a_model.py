"""Two accounts can run their models in one folder that both may write to."""

import sys

from lab import Lab, Outcome, expect, run
from lab.accounts import OTHER, OWNER, as_user, prepare

WRITE = """
import sys, netCDF4
with netCDF4.Dataset(sys.argv[1], "w") as file:
    file.createDimension("time", None)
    file.createVariable("v", "i4", ("time",))[0] = 1
"""


def test_colleagues_notes_stop_a_model(lab: Lab, trigger: bool) -> None:
    program, _, common = prepare(lab)

    def model(user: int, name: str) -> Outcome:
        sluice = [*as_user(user), program]
        run(*sluice, "up", "--dir", name, "--nodes", 3, "--memory", "64MiB", cwd=common).must()
        options = ["--cluster", name, "--netcdf", f"{name}.nc", "--consumers", "maps"]
        command = [sys.executable, "-c", WRITE, f"{name}.nc"]
        return run(*sluice, "run", *options, "--", *command, cwd=common)

    model(OWNER, "first").must()
    second = model(OTHER if trigger else OWNER, "second")
    expect(second.code == 0, second.err)
