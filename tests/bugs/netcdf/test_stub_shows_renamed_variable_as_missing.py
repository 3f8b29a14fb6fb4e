"""A stub reads as its original file.

A next leg opens the file, renames `u` to `uo`, and appends a record. Its launch exits with 0. The
real file has all four records under `uo`. The stub gives the first three as missing, with no error,
though the archive has their values under `u`. If two variables swap names, it gives the other's.

Cause: bindings/netcdf/format/format.cpp passes `nc_rename_var` on to the skeleton after records
have left. `Departed::Read` in bindings/netcdf/layer/departed.cpp then looks the variable up by its
present name, and the dataset fills the rows that lack an array of that name.

Rule: a stub never fills a record for a variable that its note says it had (`id < note.variables`).
Either the notes keep each record's names, or a variable whose records have left cannot be renamed.
"""

import sys

from lab import SLUICE, Lab, expect, open_bug, run
from lab.dated_models import leg, read_after_the_job

NEXT_LEG = """
import sys, netCDF4
with netCDF4.Dataset("his.nc", "a") as file:
    if sys.argv[1] != "u":
        file.renameVariable("u", sys.argv[1])
    file["time"][3] = 3
    file[sys.argv[1]][3] = 4
"""


@open_bug("stub_shows_renamed_variable_as_missing")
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
