"""The stubs and notes of release 0.6.0 open whole, and their runs go on."""

import json
import shutil

import pytest
from run_folders import ARCHIVE, DATED, enter, shared, tiles
from stored_clusters import STORES, move_in

from lab import SLUICE, Lab, run
from lab.netcdf_models import UNREAD, command_of, firsts, in_archive, in_stream, launch, model
from lab.releases import program_of

REPLACE = (*ARCHIVE, "--archive-options", "--replace")
APPEND = "with reopen() as file: write(file, len(file['time']), {})"


@pytest.fixture(autouse=True)
def _folders(lab: Lab) -> None:
    move_in(lab)
    run("tar", "-xf", STORES / "0.6.0-runs.tar.xz", "-C", "/").must()


def read(path: str = "his.nc", name: str = "u", *, live: bool = False) -> list[float] | None:
    """The first element of each record. None if the layer refuses."""
    values = f"netCDF4.Dataset({path!r})[{name!r}][:]"
    program = model(f"values = {values}; print(values.reshape(len(values), -1)[:, 0].tolist())")
    alone = [] if live else ["env", "-u", "SLUICE_CLUSTER"]
    ended = run(*alone, SLUICE, "run", "--netcdf", "--", *program, quiet=True)
    return json.loads(ended.out) if ended.code == 0 else None


def test_run_folder_of_one_writer(lab: Lab) -> None:
    enter("single")
    assert read() == read(name="time") == [1, 2, 30, 40]
    assert read(name="depth") == [5] * 40
    shutil.copy("his.nc", "copy.nc")
    lab.up("--nodes", 3)
    launch(APPEND.format(50), *ARCHIVE).must()
    assert read() == firsts(in_archive()) == [1, 2, 30, 40, 50]
    assert read("copy.nc") == [1, 2, 30, 40]
    launch("with reopen() as file: write(file, 3, 41)", *REPLACE).must()
    assert read() == firsts(in_archive()) == [1, 2, 30, 41]
    assert read("copy.nc") is None


def test_run_folder_of_a_killed_model(lab: Lab) -> None:
    enter("killed")
    assert read() == [1, 2, 3]
    lab.up("--nodes", 3)
    launch(APPEND.format(4), *ARCHIVE).must()
    assert read() == firsts(in_archive()) == [1, 2, 3, 4]


def test_run_folder_of_dated_files(lab: Lab) -> None:
    enter("dated")
    assert (read("his1.nc"), read("his2.nc")) == ([1, 2], [3, 4])
    lab.up("--nodes", 3)
    launch("leg([5], 'his3.nc')", *ARCHIVE, rules=DATED).must()
    assert [read(f"his{number}.nc") for number in (1, 2, 3)] == [[1, 2], [3, 4], [5]]
    assert firsts(in_archive()) == [1, 2, 3, 4, 5]


def test_run_folder_with_a_kept_file(lab: Lab) -> None:
    enter("kept")
    lab.up("--nodes", 3)
    launch(APPEND.format(3), *ARCHIVE, "--keep-files").must()
    assert read() == firsts(in_archive()) == [1, 2, 3]


def test_run_folder_of_tiles(lab: Lab) -> None:
    enter("tiles")
    assert read("his_0001.nc", "time") == [1, 2]
    lab.up("--nodes", 3)
    tiles({2: 3}, creates=False).must()
    tiles({0: 4}, creates=True).must()
    assert in_archive().tolist() == [[time] * 40 for time in (1, 2, 3, 4)]


def test_run_folder_of_a_shared_file(lab: Lab) -> None:
    enter("shared")
    assert read() == [10, 11, 12]
    lab.up("--nodes", 3)
    shared(3, 5).must()
    assert read() == firsts(in_archive()) == [10, 11, 12, 13, 14]
    assert read(name="depth") == in_archive("depth").tolist() == list(range(1200))


def test_run_folder_whose_cluster_is_upgraded(lab: Lab) -> None:
    enter("upgraded")
    old = program_of("0.6.0")
    cluster = lab.up("--nodes", 3, program=old)
    run(old, *command_of("leg([1, 2, 3])", *UNREAD)[1:], quiet=True).must()
    cluster.upgrade()
    assert read(live=True) == [1, 2, 3]
    launch("with reopen() as file: write(file, 2, 30); write(file, 3, 40)").must()
    assert read(live=True) == firsts(in_stream(cluster)) == [1, 2, 30, 40]
