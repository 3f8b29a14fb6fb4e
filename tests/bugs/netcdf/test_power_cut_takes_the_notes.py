"""What decides the next step's number outlasts a power cut, once a sync or a close has returned.

The host of the run's folder loses power soon after a launch has succeeded. The next leg creates its
file with later times, and goes on behind all saved records, in the same cluster or a new one.
"""

import os

import pytest

from lab import Lab, expect, shell
from lab.netcdf_models import firsts, in_archive, launch

APPEND = "with reopen() as file: write(file, 2, 3); write(file, 3, 4)"


@pytest.mark.parametrize("cluster", ["same", "new"])
def test_power_cut_takes_the_notes(lab: Lab, trigger: bool, cluster: str) -> None:
    lab.up("--nodes", 3)
    disk = lab.disk("work", "64m")
    options = ("--archive", lab.folder / "out", "--archive-options", "--replace")
    os.chdir(disk.folder)
    launch("leg([1, 2])", *options).must()
    shell("sync -f .")
    launch(APPEND, *options).must()
    if not trigger:
        shell("sync -f .")
    os.chdir(lab.folder)
    disk.cut_power()
    disk.mount_again()
    assert firsts(in_archive()) == [1, 2, 3, 4]

    if cluster == "new":
        lab.up("--nodes", 3, name="next")
    os.chdir(disk.folder)
    ended = launch("leg([5, 6])", *options)
    os.chdir(lab.folder)
    got = firsts(in_archive())
    expect(got == [1, 2, 3, 4, 5, 6], f"the launch gave {ended.code}, and the archive has {got}")
