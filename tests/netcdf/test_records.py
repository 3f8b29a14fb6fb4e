"""What a record must hold to replace another, and when one that is not whole reaches readers."""

import re
import shlex
import signal
import subprocess
from pathlib import Path

import pytest
import xarray
from harness import run
from launching import PYTHONS, launch, model, series, stream_of
from test_tiles import TILES, assert_joined

import sluice
from support import running_cluster, wait_until

pytest_plugins = ["launch_fixtures"]

KILLED = 128 + signal.SIGKILL
REOPEN = "f = netCDF4.Dataset('his.nc', 'a')\n"


def follow_advice(said: str) -> None:
    run(*shlex.split(re.findall("sluice rewind .*", said)[0]))


@pytest.mark.parametrize(
    "first",
    [
        "f = create(); write(f, 0, 1); write(f, 1, 2, 'u'); f.sync(); crash()",
        "f = create(); write(f, 0, 1); write(f, 1, 2, 'u'); f.close(); crash()",
        "leg([1, 2]); crash()",
    ],
    ids=["synced", "withheld", "saved"],
)
def test_a_restart_cannot_blank_a_variable_unasked(client: sluice.Client, first: str) -> None:
    launch(model(first), exits=KILLED)
    before = series(client, "u")
    restart = model(f"{REOPEN}write(f, 1, 2, 'v'); f.close()")
    said = launch(restart, exits=1)
    assert "values of 'u' would become fill" in said
    assert series(client, "u") == before
    follow_advice(said)
    launch(restart)
    assert series(client, "v") == [1, 2]


@pytest.mark.parametrize("records", ["None", "2"])
def test_a_file_without_a_stream_owes_until_the_advised_rewind(
    client: sluice.Client, records: str
) -> None:
    launch(model("leg([1])"))
    client.rewind(stream_of(), 0)  # It is older than the values, and lifts nothing.
    first = f"""
    f = netCDF4.Dataset("his.nc", "w")
    f.createDimension("time", {records})
    u, v = (f.createVariable(name, "f4", "time") for name in "uv")
    u[0] = 1; f.sync(); crash()
    """
    launch(model(first), exits=KILLED)
    restart = model(f"{REOPEN}f['v'][0] = 2; f.close()")
    launch(restart, exits=1)
    follow_advice(launch(restart, exits=1))
    launch(restart)
    assert series(client, "v") == [2]


@pytest.mark.parametrize("records", [1, 2])
def test_a_synced_record_that_no_restart_writes_can_be_given_up(
    client: sluice.Client, records: int
) -> None:
    first = f"f = create(); [write(f, n, n) for n in range({records})]; f.sync(); crash()"
    launch(model(first), rules="complete = next", exits=KILLED)
    restart = model(f"{REOPEN}f.close()")
    follow_advice(launch(restart, exits=1))
    launch(restart)
    assert len(series(client)) == records - 1


GRID = """
def grid(path, height):
    with netCDF4.Dataset(path, "w") as f:
        f.createDimension("time", None)
        f.createVariable("height", "f4")[...] = height
"""


def test_files_that_never_use_their_unlimited_dimension(client: sluice.Client) -> None:
    program = f"{GRID}for n in range(5): grid(f'his{{n}}.nc', n)"
    launch(model(program), rules=f"stream = {stream_of()}")
    assert series(client, "height") == [0, 1, 2, 3, 4]
    launch(model("f = netCDF4.Dataset('his3.nc'); assert f['height'][...] == 3"))
    launch(model("assert len(netCDF4.Dataset('his3.nc').dimensions['time']) == 0"))


@pytest.mark.parametrize("crashes", [False, True])
def test_a_grid_that_gets_its_fields_later(client: sluice.Client, crashes: bool) -> None:
    grid = f"{GRID}grid('his.nc', 7)\n"
    if crashes:
        launch(model(grid + "crash()"), exits=KILLED)
    fields = f"{REOPEN}f.createVariable('u', 'f4', 'time')[:] = [1, 2]; f.close()"
    launch(model(grid * (not crashes) + fields))
    assert (series(client, "u"), series(client, "height")) == ([1, 2], [7, 7])


def test_a_rewound_record_is_still_owed_at_the_next_opening(client: sluice.Client) -> None:
    launch(model("leg([1, 2, 3])"))
    again = f"{REOPEN}write(f, 0, 1); f.close(); {REOPEN}write(f, 1, 2, 'u'); f.close()"
    assert "values of 'v' would become fill" in launch(model(again), exits=1)
    launch(model(f"{REOPEN}write(f, 1, 5); f.close()"))
    assert series(client, "v") == [1, 5]


def test_a_restart_may_cover_more_of_a_variable(client: sluice.Client) -> None:
    launch(model("f = create(); write(f, 0, 1, 'u'); f['v'][0, :9] = 1; f.close()"))
    part = REOPEN + "write(f, 0, 2, 'u'); f['v'][0, {}] = 2; f.close()"
    assert "values of 'v'" in launch(model(part.format("1:20")), exits=1)
    launch(model(part.format(":20")))
    assert series(client, "v") == [2]


def test_a_file_that_was_only_defined_takes_records_in_any_order(client: sluice.Client) -> None:
    launch(model("create().close()"))
    launch(model(f"{REOPEN}write(f, 1, 2); write(f, 0, 1); f.close()"))
    assert series(client) == [1, 2]


@pytest.mark.parametrize(
    ("program", "rules", "saved"),
    [
        ("write(f, 0, 1); write(f, 1, 2, 'u'); write(f, 2, 3); write(f, 3, 4, 'u')", "", 4),
        ("write(f, 0, 1); write(f, 1, 2, 'u')", "complete = close", 2),
        ("write(f, 0, 1); write(f, 1, 2, 'u')", "complete = next", 1),
        (f"write(f, 0, 1); f.close(); {REOPEN}write(f, 1, 2, 'u')", "", 1),
        ("write(f, 0, 1); f.close(); f = create('his2.nc'); write(f, 0, 2, 'u')", "", 1),
    ],
    ids=["now and then", "close", "next", "reopened", "dated"],
)
def test_only_a_short_last_record_waits(
    client: sluice.Client, program: str, rules: str, saved: int
) -> None:
    dump = "netCDF4.Dataset('dump.nc', 'w').close()"
    command = model(f"f = create(); {program}; f.close(); {dump}; crash()")
    launch(command, rules=f"stream = {stream_of()}\n{rules}", exits=KILLED)
    assert len(series(client)) == saved


# MITgcm defines, writes and syncs one variable after another.
def mitgcm(arguments: str, end: str = "file.close()") -> list[object]:
    return model(f"{TILES.replace('file.close()', end)}tiles('mitgcm', {arguments})")


@pytest.mark.parametrize("goes_on", ["[2, 3]", "[1, 2, 3]", "[2, 3], 1", "[1, 2, 3], 0"])
def test_mitgcms_synced_first_record_survives(client: sluice.Client, goes_on: str) -> None:
    launch(mitgcm("[1]", "crash()"), exits=1)
    assert_joined(client, [1])
    launch(mitgcm(goes_on))
    assert_joined(client, [1, 2, 3])
    assert not list(Path(".sluice-netcdf/held").iterdir())


def test_a_first_record_that_some_tiles_have_sent(client: sluice.Client) -> None:
    launch(mitgcm("[1]", "file.close() if number % 2 else crash()"), exits=1)
    assert_joined(client, [1])


def test_a_first_record_that_a_tile_was_still_writing(client: sluice.Client) -> None:
    launch(mitgcm("[1]", "number > 0 and put('w', ('T', y, x), 0, 1); crash()"), exits=1)
    assert series(client, "T") == []
    launch(mitgcm("[1, 2]"))
    assert_joined(client, [1, 2])


@pytest.mark.usefixtures("client")
def test_a_first_record_survives_its_launch_and_its_cluster(tmp_path: Path) -> None:
    waits = "open(f'synced{number}', 'w'); os.read(0, 1); crash()"
    words = [
        "sluice",
        "run",
        "--netcdf",
        "his*.nc",
        "--archive",
        "out",
        "--",
        *mitgcm("[1]", waits),
    ]
    with subprocess.Popen(
        list(map(str, words)), stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as job:
        wait_until(lambda: len(list(Path().glob("synced*"))) == 4)
        # Another launch in that folder leaves a living model's records alone.
        launch(model("leg([1], 'his_other.nc')"))
        job.kill()
        job.communicate()
    with running_cluster(tmp_path / "next") as cluster:
        launch(mitgcm("[2, 3]"), readers=["--archive", "out", "--cluster", str(cluster)])
    saved = xarray.open_zarr("out/his.zarr")  # type: ignore[no-untyped-call]
    assert saved["T"].values.tolist() == [1, 2, 3]
    assert saved["u"].values[:, 0, 0].tolist() == [100, 200, 300]


@pytest.mark.parametrize("code", [0, 1])
def test_a_short_last_record_goes_by_the_code_of_a_bare_exit(
    client: sluice.Client, code: int
) -> None:
    program = f"with create() as f: write(f, 0, 1); write(f, 1, 2, 'u')\nos._exit({code})"
    launch(model(program), exits=code)
    assert series(client) == [1, 2][: 2 - code]


@pytest.mark.parametrize("python", PYTHONS)
@pytest.mark.parametrize(
    "end",
    [
        "atexit.register(f.close); sys.exit(3)",
        "signal.signal(15, lambda *_: (f.close(), sys.exit(3))); os.kill(os.getpid(), 15)",
    ],
    ids=["atexit", "signal"],
)
@pytest.mark.parametrize("names", ["u", "uv"])
def test_a_handler_of_python_closes_a_first_record(
    client: sluice.Client, python: Path, end: str, names: str
) -> None:
    late = "f.createVariable('late', 'f4')"  # So that even a whole record waits for the close.
    program = model(f"f = create(); {late}; write(f, 0, 1, {names!r}); {end}")
    launch([python, *program[1:]], exits=3)
    assert series(client) == [1] * (names == "uv")


def test_the_last_record_may_be_written_again_unchanged(client: sluice.Client) -> None:
    launch(model("with create() as f: write(f, 0, 1); write(f, 0, 1); write(f, 1, 2)"))
    assert series(client, "u") == [1, 2]


def test_a_held_record_that_repeats_the_last_leg(client: sluice.Client) -> None:
    launch(mitgcm("[1, 2]"))
    assert "held" not in launch(mitgcm("[2]", "crash()"), exits=1).replace(str(Path.cwd()), "")
    launch(mitgcm("[2]", "import ctypes; ctypes.CDLL(None).exit(0)"))
    launch(mitgcm("[2, 3]"))
    assert_joined(client, [1, 2, 3])


def test_a_model_that_dies_after_a_short_close_may_be_tried_again(client: sluice.Client) -> None:
    program = f"""
    if os.fork() == 0:
        with create() as f: write(f, 0, 1); write(f, 1, 2, "u")
        crash()
    os.wait()
    {REOPEN.strip()}; write(f, 1, 2); f.close()
    """
    launch(model(program), exits=1)
    assert series(client, "v") == [1, 2]
