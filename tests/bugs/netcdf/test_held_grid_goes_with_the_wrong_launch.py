"""A launch sends no running launch's grid as one step, and fails if it cannot send its own."""

import subprocess
from pathlib import Path

from lab import Lab, expect
from lab.netcdf_models import ARCHIVE, command_of, firsts, in_stream, launch

GRID = """
with netCDF4.Dataset("his.nc", "w") as file:
    file.createDimension("time", None)
    file.createDimension("x", 40)
    file.createVariable("depth", "f8", "x")[:] = 5
"""
RECORDS = """
print("closed", flush=True)
input()
with reopen() as file:
    file.createVariable("time", "f8", "time").units = "hours since 2000-01-01"
    file.createVariable("u", "f4", ("time", "x"))
    write(file, 0, 1, "u")
"""


def test_neighbours_success_sends_a_running_models_grid(lab: Lab, trigger: bool) -> None:
    """Two launches share a folder and a pattern, and write different files. 0.6.0 allowed that."""
    cluster = lab.up("--nodes", 3)
    words = [str(word) for word in command_of(GRID + RECORDS)]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as first:
        assert first.stdout is not None
        assert first.stdout.readline() == "closed\n"
        if trigger:
            launch("leg([1, 2], 'his_other.nc')").must()
        first.communicate("\n")
    expect(first.returncode == 0, "the first model can no longer write its records")
    expect(firsts(in_stream(cluster)) == [1], "its record is missing")


def test_moved_grid_is_dropped_untold(lab: Lab, trigger: bool) -> None:
    """The script moves its results. Exit code 0 means that all is saved, and 0.6.0 gave 1."""
    lab.up("--nodes", 3)
    ended = launch(GRID + "os.rename('his.nc', 'result.nc')" * trigger, *ARCHIVE)
    expect(ended.code != 0 or Path("out/his.zarr").exists(), "exit code 0, and nothing archived")
