"""A leg with an archive folder of its own may open the last leg's file, and change nothing."""

from lab import Lab, expect
from lab.netcdf_models import launch


def test_look_at_last_legs_file_fails_the_launch(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    launch("leg([1, 2], 'his1.nc')", "--archive", "first").must()
    look = "reopen('his1.nc').close(); " * trigger
    ended = launch(look + "leg([3, 4], 'his2.nc')", "--archive", "second")
    expect(ended.code == 0, ended)
