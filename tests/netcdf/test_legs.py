"""Where a next leg goes on, and that the advice of each refusal works."""

import re
import shlex
import shutil
from collections.abc import Iterator
from pathlib import Path

import netCDF4
import pytest
import xarray
from harness import run
from launching import launch, model, series, stream_of

import sluice
from support import running_cluster

pytest_plugins = ["launch_fixtures"]
pytestmark = pytest.mark.usefixtures("client")

ARCHIVE = ("--archive", "out")
KILLED = 137
APPEND = "with netCDF4.Dataset('his.nc', 'a') as f: write(f, len(f['time']), {})"


@pytest.fixture
def elsewhere(tmp_path: Path) -> Iterator[tuple[str, str]]:
    """The options for the next job's cluster."""
    with running_cluster(tmp_path / "next") as cluster:
        yield "--cluster", str(cluster)


def archived(store: str = "out/his.zarr") -> list[float]:
    saved = xarray.open_zarr(store, decode_times=False)  # type: ignore[no-untyped-call]
    return list(saved["u"].values[:, 0].tolist())


def in_stub(path: str = "his.nc") -> list[float]:
    run("sluice", "run", "--netcdf", "--", "nccopy", path, "read.nc")
    with netCDF4.Dataset("read.nc") as file:
        return list(file["u"][:, 0].tolist())


def rewind_as_advised(said: str, *options: str) -> None:
    for command in set(re.findall("sluice rewind .*", said)):
        run(*shlex.split(command), *options)


def test_a_refusal_names_every_stream_that_must_go_back(client: sluice.Client) -> None:
    def legs(often: list[int], seldom: list[int], exits: int = 0) -> str:
        return launch(model(f"leg({often}); leg({seldom}, 'his_b.nc')"), exits=exits)

    launch(model("leg([1, 2, 3, 4], 'his_other.nc')"))
    legs([1, 2, 3, 4], [2, 4])
    rewind_as_advised(legs([3, 4, 5], [4], exits=1))
    legs([3, 4, 5], [4])
    assert series(client) == [1, 2, 3, 4, 5]
    assert series(client, stream=stream_of("his_b.nc")) == [2, 4]
    assert series(client, stream=stream_of("his_other.nc")) == [1, 2, 3, 4]


def test_archives_that_lack_different_records(elsewhere: tuple[str, str]) -> None:
    def legs(times: list[int], *options: str, exits: int = 0) -> str:
        program = model(f"leg({times}); leg({times}, 'his_b.nc')")
        return launch(program, *options, readers=ARCHIVE, exits=exits)

    def lag(store: str, times: list[int]) -> None:
        shutil.copytree(store, f"{store}.early")
        legs(times)

    legs([1])
    lag("out/his_b.zarr", [2])
    lag("out/his.zarr", [3])
    for store in "out/his.zarr", "out/his_b.zarr":
        shutil.rmtree(store)
        Path(f"{store}.early").rename(store)
    said = legs([4], *elsewhere, exits=1)
    assert "before the time 2, with --replace" in said
    rewind_as_advised(said, *elsewhere)
    legs([2, 3, 4], *elsewhere, "--archive-options", "--replace")
    assert archived() == archived("out/his_b.zarr") == [1, 2, 3, 4]


@pytest.mark.parametrize("remedy", ["import", "accept"])
def test_an_archive_that_could_never_be_written(elsewhere: tuple[str, str], remedy: str) -> None:
    Path("out").mkdir()
    Path("out/his.zarr").write_text("in the way")
    launch(model("leg([1, 2])"), readers=ARCHIVE, exits=1)
    Path("out/his.zarr").unlink()
    said = launch(model("leg([3])"), *elsewhere, readers=ARCHIVE, exits=1)
    assert "lacks 2 of the model's records" in said
    if remedy == "import":
        run("sluice", "export", "--to", "saved", stream_of())
        run("sluice", "import", "--from", "saved", *elsewhere)
        launch(model("leg([3])"), *elsewhere, readers=ARCHIVE)
    else:
        options = ("--archive-options", re.findall("add (.*?) to --archive-options", said)[0])
        launch(model("leg([3])"), *elsewhere, *options, readers=ARCHIVE)
    launch(model("leg([4])"), *elsewhere, readers=ARCHIVE)
    assert archived() == ([1, 2, 3, 4] if remedy == "import" else [3, 4])


@pytest.mark.parametrize("options", ["", "--every 2", "--mean 2"])
def test_an_archive_may_be_thin_or_moved_away(elsewhere: tuple[str, str], options: str) -> None:
    readers = (*ARCHIVE, "--archive-options", options) if options else ARCHIVE
    launch(model("leg([1, 2, 3, 4])"), readers=readers)
    if not options:
        Path("out").rename("tape")
    launch(model("leg([5, 6])"), *elsewhere, readers=readers)
    assert archived() == {"": [5, 6], "--every 2": [1, 3, 5], "--mean 2": [1.5, 3.5, 5.5]}[options]


@pytest.mark.parametrize(
    ("change", "options", "why"),
    [
        ("f['u'].units = 'K'", [], "'u' has changed its units"),
        ("f['h'][1, 2] = 8", [], "'h' has changed its values"),
        ("pass", ["--archive-options", "--mean 2"], "other --archive-options"),
    ],
)
def test_a_leg_that_does_not_fit_its_archive(change: str, options: list[str], why: str) -> None:
    head = "f = create(depth={}); f.createVariable('h', 'f4', ('x', 'x'))[:] = 7".format
    for time in 1, 2:
        launch(model(f"{head(time)}; write(f, 0, {time}); f.close()"), readers=ARCHIVE)
    program = model(f"{head(2)}; {change}; write(f, 0, 3); f.sync(); os.mkdir('on'); f.close()")
    assert why in launch(program, *options, readers=ARCHIVE, exits=1)
    assert not Path("on").exists()
    launch(program, readers=("--archive", "new", "--archive-options", "--take-over"))
    assert (archived(), archived("new/his.zarr")) == ([1, 2], [3])


def test_an_archive_owes_no_step_that_lacks_its_arrays(elsewhere: tuple[str, str]) -> None:
    readers = (*ARCHIVE, "--archive-options", "--arrays u")
    program = """
    leg([1], "his_1.nc")
    with create("his_2.nc") as file:
        file.renameVariable("u", "w")
        write(file, 0, 2, "vw")
    """
    rules = "stream = his"
    launch(model(program), rules=rules, readers=readers)
    launch(model("leg([3], 'his_3.nc')"), *elsewhere, rules=rules, readers=readers)
    assert archived() == [1, 3]


def test_no_leg_goes_on_behind_a_record_that_was_never_delivered(client: sluice.Client) -> None:
    launch(model("with create() as f: write(f, 0, 1); write(f, 1, 2, 'u'); 1 / 0"), exits=1)
    said = launch(model("leg([3])"), exits=1)
    assert "behind the record of time 2" in said
    rewind_as_advised(said)
    launch(model("leg([3])"))
    assert series(client) == [1, 3]


def test_a_put_that_nobody_can_answer_for_keeps_its_number(elsewhere: tuple[str, str]) -> None:
    launch(model("f = create(); write(f, 0, 1); write(f, 1, 2); crash()"), exits=KILLED)
    launch(model("leg([3])"), *elsewhere)
    with sluice.connect(elsewhere[1]) as client:
        assert client.observer(stream_of()).steps() == [2]


def test_notes_that_end_in_half_an_entry() -> None:
    launch(model("leg([1, 2])"))
    (notes,) = Path(".sluice-netcdf").glob("*.0")
    notes.write_bytes(notes.read_bytes() + notes.read_bytes()[:30])
    launch(model(APPEND.format(3)))
    assert in_stub() == [1, 2, 3]


def test_notes_that_are_older_than_their_stub() -> None:
    launch(model("leg([1, 2])"))
    (notes,) = Path(".sluice-netcdf").glob("*.0")
    old = notes.read_bytes()
    launch(model("with netCDF4.Dataset('his.nc', 'a') as f: write(f, 1, 7)"))
    notes.write_bytes(old)
    assert "older than its stub" in launch(["ncdump", "his.nc"], exits=1)


def test_one_rewind_is_enough_for_known_and_unknown_steps(client: sluice.Client) -> None:
    launch(model("leg([1, 2])"))
    (notes,) = Path(".sluice-netcdf").glob("*.0")
    old = notes.read_bytes()
    launch(model("leg([3])"))
    notes.write_bytes(old)
    rewind_as_advised(launch(model("leg([2, 4])"), exits=1))
    launch(model("leg([2, 4])"))
    assert series(client) == [1, 2, 4]


def test_an_old_stub_whose_records_were_replaced(client: sluice.Client) -> None:
    def overwrite(times: list[int]) -> None:
        writes = f"[write(f, n, time) for n, time in enumerate({times}, 1)]"
        launch(model(f"with netCDF4.Dataset('his.nc', 'a') as f: {writes}"))

    launch(model("leg([1, 2, 3])"))
    shutil.copy("his.nc", "saved.nc")
    overwrite([20, 30, 40])
    shutil.copy("saved.nc", "his.nc")
    again = "with netCDF4.Dataset('his.nc', 'a') as f: write(f, 3, 4)"
    assert "old copy of a stub" in launch(model(again), exits=1)
    assert series(client) == [1, 20, 30, 40]
    overwrite([2, 3, 4])
    assert series(client) == in_stub() == [1, 2, 3, 4]


def test_a_copy_does_not_show_later_fixed_values() -> None:
    launch(model("leg([1])"))
    shutil.copy("his.nc", "saved.nc")
    launch(model("with netCDF4.Dataset('his.nc', 'a') as f: f['depth'][...] = 6; write(f, 1, 2)"))
    assert "old copy of a stub" in launch(["ncdump", "saved.nc"], exits=1)


def test_a_run_folder_reads_alike_wherever_it_goes() -> None:
    def in_run(program: str) -> None:
        launch(model(f"os.chdir('run')\n{program}"), readers=("--archive", "run/out"))

    Path("run").mkdir()
    in_run("leg([1, 2, 3])")
    shutil.copytree("run", "control")
    in_run("with netCDF4.Dataset('his.nc', 'a') as f: write(f, 1, 7)")
    Path("run").rename("moved")
    assert (in_stub("control/his.nc"), in_stub("moved/his.nc")) == ([1, 2, 3], [1, 7])


def test_a_link_to_a_device_is_not_followed(client: sluice.Client) -> None:
    run("mkfifo", "pipe")
    Path("his.nc").symlink_to("pipe")
    launch(model("leg([1])"))
    assert Path("pipe").is_fifo()
    assert series(client) == [1]


def test_more_streams_than_keep_their_writers(client: sluice.Client) -> None:
    program = """
    for record in range(3):
        for number in range(12):
            path = f"his_{number}.nc"
            with netCDF4.Dataset(path, "a") if record else create(path) as file:
                write(file, record, record + number)
    """
    launch(model(program))
    for number in range(12):
        stream = stream_of(f"his_{number}.nc")
        assert series(client, "u", stream) == [number, number + 1, number + 2]
        assert series(client, "depth", stream) == [5] * 3
