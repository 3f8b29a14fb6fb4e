"""What goes with a launch's proof of success, its views and its account's folder."""

import os
import sys
from pathlib import Path

import numpy as np
import pytest

import sluice
from lab import Lab, Outcome, expect, run
from lab.accounts import OTHER, OWNER, as_user, prepare
from lab.netcdf_models import ARCHIVE, firsts, in_archive, in_stream, launch, model


class Colleagues:
    """Two accounts with a cluster each, and the umask 002."""

    def __init__(self, lab: Lab) -> None:
        self.program, _, self.common = prepare(lab)
        for user in OWNER, OTHER:
            options = ["--dir", user, "--nodes", 3, "--memory", "64MiB"]
            self.do(user, self.program, "up", *options).must()
        os.umask(0o002)

    def do(self, user: int, *words: object) -> Outcome:
        return run(*as_user(user), *words, cwd=self.common, quiet=True)

    def launch(self, user: int, program: str) -> Outcome:
        options = ["--cluster", user, "--netcdf", "his*", "--archive", f"out-{user}"]
        return self.do(user, self.program, "run", *options, "--", *model(program))


def test_second_account_restarts_after_the_first_has_tidied_up(lab: Lab) -> None:
    both = Colleagues(lab)
    both.launch(OWNER, "leg([1], 'his_a.nc')").must()
    both.launch(OTHER, "leg([1, 2])").must()
    assert both.do(OTHER, "touch", ".sluice-netcdf/planted").code != 0
    both.do(OWNER, "rm", "-r", ".sluice-netcdf").must()
    both.launch(OTHER, "with reopen() as file: write(file, 2, 3)").must()
    both.launch(OTHER, "leg([4])").must()
    assert firsts(in_archive(store=f"{both.common}/out-{OTHER}/his.zarr")) == [1, 2, 3, 4]
    read = model("print(netCDF4.Dataset('his.nc')['u'][0, 0])")
    assert both.do(OWNER, both.program, "run", "--netcdf", "--", *read).must().text == "4.0\n"


def test_another_accounts_stub_is_not_continued(lab: Lab) -> None:
    both = Colleagues(lab)
    both.launch(OTHER, "leg([1, 2])").must()
    both.do(OTHER, "chmod", "-R", "a+rwX", "his.nc", ".sluice-netcdf").must()
    ended = both.launch(OWNER, "with reopen() as file: write(file, 2, 3)")
    expect(ended.code == 1 and "belongs to another account" in ended.err, ended)


def test_notes_that_another_account_has_put_in_are_not_believed(lab: Lab) -> None:
    both = Colleagues(lab)
    both.launch(OWNER, "leg([1, 2])").must()
    both.do(OWNER, "mv", ".sluice-netcdf", "moved").must()
    both.do(OTHER, "sh", "-c", "cp -r moved .sluice-netcdf && chmod -R a+w .sluice-netcdf").must()
    ended = both.launch(OWNER, "with reopen() as file: write(file, 2, 3)")
    expect(ended.code == 1 and "belongs to another account" in ended.err, ended)


IGNORES_A_FAILED_READ = """
import subprocess, sys, netCDF4
file = netCDF4.Dataset(sys.argv[1])
subprocess.run([sys.argv[2], "rewind", "s", "0"], check=True)
try:
    file["v"][:]
except RuntimeError:
    pass
"""


@pytest.mark.parametrize("how", ["skips", "ignores"])
def test_a_command_that_got_no_values_from_its_view_fails(lab: Lab, how: str) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect() as client, client.writer("s") as writer:
        layout = sluice.Declaration([sluice.Array("v", "int32", 1000, dims=("x",))])
        writer.put(0, {"v": np.arange(7000, 8000, dtype="int32")}, layout)
    cluster.sluice("run", "--netcdf", "--", "nccopy", "sluice:s", "kept.nc").must()
    assert "7999" in run("ncdump", "kept.nc", quiet=True).text
    tool = ["echo", "sluice:s"]
    if how == "ignores":
        tool = [sys.executable, "-c", IGNORES_A_FAILED_READ, "sluice:s", str(cluster.program)]
    ended = cluster.sluice("run", "--netcdf", "--", *tool)
    expect(ended.code == 1 and "exited with 0, but" in ended.err, ended)


def test_a_real_file_that_is_opened_but_not_changed_fails_nothing(lab: Lab) -> None:
    lab.up("--nodes", 3)
    run(*model("leg([1], 'his_initial.nc')"), quiet=True).must()
    launch("reopen('his_initial.nc').close(); leg([2])").must()


def test_a_file_that_is_left_open_is_not_excused_by_a_second_opening(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    program = """
        leg([1])
        first = reopen()
        write(first, 1, 2, "u")
        reopen().close()
        os._exit(0)
    """
    ended = launch(program)
    assert firsts(in_stream(cluster)) == [1]
    expect(ended.code == 1 and "was open when" in ended.err, ended)


def test_more_open_files_than_archives_take_turns(lab: Lab) -> None:
    """Together their records are far more than the cluster holds."""
    lab.up("--nodes", 3, "--flash", 0)
    program = """
        files = [create(f"his_{number}.nc") for number in range(16)]
        for file in files:
            file.createDimension("many", 1 << 19)
            file.createVariable("w", "f4", ("time", "many"))
        for record in range(6):
            for file in files:
                write(file, record, record, "uvw")
        for file in files:
            file.close()
    """
    ended = launch(program, *ARCHIVE, "--archive-options", "--mean 3 --group=means").must()
    assert "cancelled" not in ended.err
    assert len(list(Path("out").glob("*.zarr"))) == 16
    for store in Path("out").glob("*.zarr"):
        assert firsts(in_archive("w", str(store))) == [1, 4]
