"""The host of the run's folder loses power soon after a launch has succeeded.

The records of times 3 and 4 are saved and archived, but their notes were never synced, and are
gone. The next leg creates its file with later times, and should go on at step 4. In the same
cluster it is refused, and the only advice is to discard those two steps. In a new cluster it goes
on at step 2: with `--replace` the two archived records are taken out of the store, and `sluice run`
exits with 0.

Cause: `WriteBytes` (bindings/netcdf/settings/journal_file.cpp) syncs neither stubs nor notes nor
their folder, and `RealFile::Sync` does not sync the skeleton to disk.

Rule: what decides the next step's number must be on disk before `nc_sync` or `nc_close` returns, or
at the latest before `sluice run` exits.
"""

import os

import pytest

from lab import Lab, expect, open_bug, shell
from lab.netcdf_models import firsts, in_archive, launch

APPEND = "with reopen() as file: write(file, 2, 3); write(file, 3, 4)"


@open_bug("power_cut_takes_the_notes")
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
