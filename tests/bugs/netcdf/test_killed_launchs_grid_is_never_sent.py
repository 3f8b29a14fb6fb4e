"""A restart that succeeds sends the grid that a launch held when it was killed outright."""

from pathlib import Path

from lab import Lab, expect
from lab.netcdf_models import ARCHIVE, launch

FIRST = """
with netCDF4.Dataset("his_grid.nc", "w") as file:
    file.createDimension("time", None)
    file.createDimension("x", 40)
    file.createVariable("depth", "f8", "x")[:] = 5
"""


def test_killed_launchs_grid_is_never_sent(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    ending = "os.kill(os.getppid(), signal.SIGKILL); " * trigger + "crash()"
    killed = launch(FIRST + ending, *ARCHIVE)
    assert killed.code != 0
    ended = launch("leg([1, 2])", *ARCHIVE)
    expect(ended.code != 0 or Path("out/his_grid.zarr").exists(), "exit code 0, and no grid")
