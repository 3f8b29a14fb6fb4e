"""Files that several ranks share."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from harness import run
from launching import HERE, assert_same, launch, series, steps_of, stream_of

import sluice

pytest_plugins = ["launch_fixtures"]

FIRST, END = map(int, os.environ.get("SLUICE_SEEDS", "0,12").split(","))


def ranks(count: int, *arguments: object) -> list[object]:
    return ["mpiexec.openmpi", "-n", count, sys.executable, "-B", *arguments]


@pytest.mark.parametrize(
    ("library", "keeps_files"), [("pnetcdf", False), ("pnetcdf", True), ("netcdf4", False)]
)
def test_drawn_and_restarted(client: sluice.Client, library: str, keeps_files: bool) -> None:
    Path("real").mkdir()
    end = FIRST + (END - FIRST) // 4 if keeps_files else END
    program = [HERE / "drawn_together.py", library, FIRST, end]
    for command in ranks(3, *program), ranks(2, *program, 1):
        run(*command, cwd="real")
        launch(command, *["--keep-files"] * keeps_files, pattern="./*.nc")
        for seed in range(FIRST, end):
            print("seed", seed)
            steps = steps_of(client, stream_of(f"{seed}.nc"))
            assert_same(steps, f"real/{seed}.nc")
            if keeps_files:
                assert_same(steps, f"{seed}.nc")


def test_drawn_requests(client: sluice.Client) -> None:
    Path("real").mkdir()
    command = ranks(3, HERE / "drawn_requests.py", "pnetcdf", FIRST, END)
    run(*command, cwd="real")
    launch(command, pattern="./*.nc")
    for seed in range(FIRST, END):
        print("seed", seed)
        assert_same(steps_of(client, stream_of(f"{seed}.nc")), f"real/{seed}.nc")


# `put` writes the elements [first, end) of a record of 1,000.
MODEL = f"""
import sys
sys.argv[1:] = ["pnetcdf"]
sys.path.append({str(HERE)!r})
from drawn_together import *
program = Program(0)
program.path = b"his.nc"
LENGTHS[0] = 1000
program.variables = [("f8", True, [0])]
program.define()
def put(record, first, end, value=1.0):
    values = np.full(end - first, value)
    box = offsets([record, first]), offsets([1, end - first])
    call("put_vara_double_all", program.file, 0, *box, values.ctypes)
put(0, 500 * RANK, 500 * RANK + 500)
"""


@pytest.mark.parametrize(
    ("calls", "why"),
    [
        ("put(1, 400 * RANK, 400 * RANK + 600)", "several ranks write the same elements"),
        ("put(1, 0, 1000, RANK + 0.5)", "several ranks write the same elements"),
        ("put(1, 0, 5); call('close', program.file)", "overlap"),
        ("call('sync', program.file); put(0, 0, RANK)", "was complete and has left"),
        ("put(1, 0, RANK); call('sync', program.file); MPI.COMM_WORLD.Abort(3)", "was open"),
    ],
)
def test_a_failure_delivers_no_part(client: sluice.Client, calls: str, why: str) -> None:
    said = launch(ranks(2, "-c", f"{MODEL}call('sync', program.file); {calls}"), exits=3)
    assert why in said
    assert series(client) == [1]


def test_holes_in_long_text_have_its_fill_value(client: sluice.Client) -> None:
    calls = """
call("redef", program.file)
dims, text = np.array([4, 0], "i4"), ctypes.c_int()
call("def_dim", program.file, b"letters", ctypes.c_int64(2000), dims[1:].ctypes)
call("def_var", program.file, b"text", 2, 2, dims.ctypes, ctypes.byref(text))
call("put_att_text", program.file, text, b"_FillValue", ctypes.c_int64(1), b"-")
call("enddef", program.file)
put(1, 0, RANK)
call("put_vara_text_all", program.file, text, offsets([1, 5 + 3 * RANK]), offsets([1, 2]), b"ab")
call("close", program.file)
"""
    launch(ranks(2, "-c", MODEL + calls))
    texts = [np.asarray(step["text"][...]).tobytes() for step in steps_of(client, stream_of())]
    assert texts == [b"-" * 2000, b"-----ab-ab".ljust(2000, b"-")]


@pytest.mark.usefixtures("client")
def test_a_refusal_on_another_rank_fails_the_launch() -> None:
    calls = """
call("begin_indep_data", program.file)
if RANK == 1:
    values, double, one = np.ones(1), handle(MPI.DOUBLE), ctypes.c_int64(1)
    assert LIBRARY.ncmpi_put_vard(program.file, 0, double, values.ctypes, one, double) != 0
call("close", program.file)
"""
    assert "refused a call" in launch(ranks(2, "-c", MODEL + calls), exits=1)


def test_the_later_of_two_whole_writes_stands(client: sluice.Client) -> None:
    two = MODEL.replace('[("f8", True, [0])]', '[("f8", True, [0])] * 2')
    calls = """
put(0, 0, 1000 * RANK, 2.0)
put(0, 0, 1000 * (1 - RANK), 3.0)
call("close", program.file)
"""
    launch(ranks(2, "-c", two.replace("put(0, 500 * RANK, 500 * RANK + 500)", calls)))
    assert series(client) == [3]


# Rank 1 writes the time, and rank 0 overwrites it after a barrier, and after `calls`.
IN_TURN = (
    MODEL.replace("True, [0])]", "True, [])]").split("def put")[0]
    + """
call("begin_indep_data", program.file)
for rank in 1, 0:
    if RANK == rank:
        call("put_var1_double", program.file, 0, offsets([0]), np.array([7.0 + rank]).ctypes)
    MPI.COMM_WORLD.Barrier()
    CALLS
call("close", program.file)
"""
)


def test_independent_writes_stand_in_their_order(client: sluice.Client) -> None:
    launch(ranks(2, "-c", IN_TURN.replace("CALLS", "pass")))
    assert series(client) == [7]


def test_independent_writes_by_two_clocks_need_a_call_between(client: sluice.Client) -> None:
    apart = ["unshare", "--time", "--fork"]
    if subprocess.run([*apart, "true"], check=False).returncode != 0:
        pytest.skip("needs time namespaces")

    def command(calls: str) -> list[object]:
        return [
            "mpiexec.openmpi",
            "-n",
            2,
            *apart,
            *ranks(2, "-c", IN_TURN.replace("CALLS", calls))[3:],
        ]

    assert "ncmpi_sync_numrecs" in launch(command("pass"), exits=3)
    assert series(client) == []
    launch(command("call('sync_numrecs', program.file)"))
    assert series(client) == [7]


def test_the_attributes_of_rank_0_stand(client: sluice.Client) -> None:
    calls = """
call("redef", program.file)
call("put_att_text", program.file, -1, b"host", ctypes.c_int64(1), str(RANK).encode())
call("enddef", program.file)
put(1, 500 * RANK, 500 * RANK + 500)
call("close", program.file)
"""
    launch(ranks(2, "-c", MODEL + calls))
    assert steps_of(client, stream_of())[1].attrs["host"] == "0"


@pytest.mark.parametrize("has_grid", [False, True])
def test_a_tool_finds_the_short_record_that_ranks_withhold(
    client: sluice.Client, has_grid: bool
) -> None:
    tool = "import netCDF4; assert netCDF4.Dataset('his.nc')['time'].shape[0] == 2"
    grid = "call('put_vara_double_all', program.file, 1, *half, np.full(500, 7.0).ctypes)\n"
    calls = f"""
half = offsets([500 * RANK]), offsets([500])
{grid * has_grid}call("sync", program.file)
put(1, 0, 5 * RANK, 2.0)
call("close", program.file)
if RANK == 0:
    import subprocess
    subprocess.run([sys.executable, "-c", {tool!r}], check=True)
MPI.COMM_WORLD.Barrier()
"""
    variables = [("f8", True, [0]), ("f8", False, [0])][: 1 + has_grid]
    launch(ranks(2, "-c", MODEL.replace('[("f8", True, [0])]', repr(variables)) + calls))
    assert series(client) == [1, 2]
    assert not has_grid or series(client, "v1") == [7, 7]
