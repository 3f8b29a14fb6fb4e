"""Under `sluice run --netcdf`, an unmodified model's matching files become streams.

Two accounts with the umask 022 work in one folder that both may write to, each with a cluster and a
file name of its own. Without Sluice both models run. With it, the first leaves `.sluice-netcdf`
with mode 755, and from then on the second's `sluice run --netcdf` exits with 1 before its model
starts: "cannot write ...: Permission denied". The first must keep that folder for restarts. A
colleague who only reads there does the same for as long as the tool runs.

Cause: `LayerSession::Begin` (apps/netcdf_tools.cpp) and `Place::Of`
(bindings/netcdf/layer/place.cpp) use one folder for all accounts.

Rule: give each account a folder of its own name. That also mends
`other_account_swaps_launch_folder`, if its owner is checked.
"""

import sys

from lab import Lab, Outcome, expect, open_bug, run
from lab.accounts import OTHER, OWNER, as_user, prepare

WRITE = """
import sys, netCDF4
with netCDF4.Dataset(sys.argv[1], "w") as file:
    file.createDimension("time", None)
    file.createVariable("v", "i4", ("time",))[0] = 1
"""


@open_bug("colleagues_notes_stop_a_model")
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
