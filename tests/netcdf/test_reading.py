"""Programs that know only netCDF read streams and archives."""

import contextlib
import subprocess
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
from harness import run
from launching import PYTHONS, launch, model, series, stream_of

import sluice
from support import running_cluster, wait_until

pytest_plugins = ["launch_fixtures"]

READ = ("sluice", "run", "--netcdf", "--")
ARCHIVE = ("--archive", "out")


def refused(*command: object) -> str:
    words = [str(word) for word in (*READ, *command)]
    ended = subprocess.run(words, capture_output=True, text=True, check=False)
    assert ended.returncode != 0, ended.stdout
    return ended.stderr


def values_of(path: str, name: str) -> list[Any]:
    with netCDF4.Dataset(path) as file:
        return list(file[name][...].tolist())


@pytest.mark.parametrize(
    ("name", "where"),
    [
        ("his.nc", "live"),
        ("his.nc", "archived"),
        ("sluice:his.nc", "live"),
        ("sluice:his.nc+out/his.zarr", "joined"),
        ("out/his.zarr", "archived"),
    ],
)
@pytest.mark.usefixtures("client")
def test_tools(name: str, where: str, monkeypatch: pytest.MonkeyPatch) -> None:
    field = ["-setrtomiss,0,9000", "-enlarge,r36x18", "-add", "-topo,r36x18", "-enlarge,r36x18"]
    days = ["-settaxis,2000-01-01,00:00:00,1day", *field, "-seq,1,4"]
    run("cdo", "-s", "-f", "nc", "-r", "-setname,depth", *days, "real.nc")
    readers = ("--consumers", "test") if where == "live" else ARCHIVE
    launch(["nccopy", "real.nc", "his.nc"], readers=readers)
    if where == "archived":
        monkeypatch.delenv("SLUICE_CLUSTER")

    def data(dump: str) -> str:
        return dump.split("data:")[1]

    assert data(run(*READ, "ncdump", name)) == data(run("ncdump", "real.nc"))
    assert run(*READ, "cdo", "-s", "infon", name) == run("cdo", "-s", "infon", "real.nc")
    for tool in ["ncra", "-O"], ["cdo", "-s", "-remapbil,r8x4", "-timmean"]:
        run(*tool, "real.nc", "wanted.nc")
        run(*READ, *tool, name, "got.nc")
        for variable in "depth", "time", "lon":
            assert values_of("got.nc", variable) == values_of("wanted.nc", variable)


@pytest.mark.parametrize("python", PYTHONS)
def test_a_stream_that_never_saw_netcdf(client: sluice.Client, python: Path) -> None:
    values = {
        "half": np.array([1.5, -2], "f2"),
        "wave": np.array([1 + 2j, 3 + 4j]),
        "wet/dry": np.array([True, False]),
    }
    arrays = [
        sluice.Array(name, each.dtype, each.shape, dims=["x"]) for name, each in values.items()
    ]
    with client.writer(stream_of("sea")) as writer:
        for step in 3, 7:
            writer.put(step, values, sluice.Declaration(arrays, consumers={"test": 1}))
    program = """
import netCDF4
with netCDF4.Dataset("sluice:sea") as file:
    print([each[:].tolist() for each in file.variables.values()], file["wave"][1, :, 1].tolist())
    try: file.title = "changed"
    except (AttributeError, RuntimeError): print("refused")
"""
    wanted = [[3, 7], [[1.5, -2.0]] * 2, [[[1.0, 2.0], [3.0, 4.0]]] * 2, [[1, 0]] * 2]
    assert run(*READ, python, "-c", program).splitlines() == [f"{wanted} [2.0, 4.0]", "refused"]


@pytest.mark.parametrize("name", ["his.nc", "sluice:his.nc"])
@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.usefixtures("client")
def test_a_step_that_is_replaced_after_the_open_is_an_error(name: str, is_warm: bool) -> None:
    launch(model("leg([1, 2, 3])"))
    restart = model("with netCDF4.Dataset('his.nc', 'a') as f: write(f, 1, 7); write(f, 2, 8)")
    words = ["sluice", "run", "--netcdf", "his.nc", "--consumers", "test", "--", *restart]
    program = f"""
    import subprocess
    file = netCDF4.Dataset({name!r})
    assert not {is_warm} or file["u"][:, 5].tolist() == [1, 2, 3]
    subprocess.run({words!r}, check=True)
    assert file["u"][0, 5] == 1
    file["u"][1]
    """
    assert "rewound" in refused(*model(program))


def test_a_freed_step_is_an_error(client: sluice.Client) -> None:
    launch(model("leg([1, 2, 3])"))
    client.reader(stream_of(), "test").release(0)
    assert "time = UNLIMITED ; // (3 currently)" in run(*READ, "ncdump", "-h", "his.nc")
    assert "step 0 of" in refused("ncdump", "his.nc")
    run(*READ, "ncra", "-d", "time,1,2", "his.nc", "mean.nc")
    assert values_of("mean.nc", "u") == [[2.5] * 40]


@pytest.mark.usefixtures("client")
def test_means_are_not_taken_for_a_files_records() -> None:
    launch(model("leg([1, 2, 3, 4])"), "--archive-options", "--mean 2", readers=ARCHIVE)
    assert "Open that folder instead" in refused("ncdump", "his.nc")
    run(*READ, "nccopy", "out/his.zarr", "means.nc")
    assert values_of("means.nc", "u") == [[1.5] * 40, [3.5] * 40]


@pytest.mark.usefixtures("client")
def test_an_archive_that_missed_a_restart_is_not_read(monkeypatch: pytest.MonkeyPatch) -> None:
    launch(model("leg([1, 2])"), readers=ARCHIVE)
    launch(model("with netCDF4.Dataset('his.nc', 'a') as f: write(f, 1, 7)"))
    monkeypatch.delenv("SLUICE_CLUSTER")
    assert "has not followed" in refused("ncdump", "his.nc")


@pytest.mark.usefixtures("client")
def test_a_stub_is_read_after_its_cluster_has_left_a_folder(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    launch(model("leg([1, 2])"), readers=ARCHIVE)
    Path("staging").mkdir()
    monkeypatch.setenv("SLUICE_CLUSTER", "staging")
    run(*READ, "nccopy", "his.nc", "copy.nc")
    assert values_of("copy.nc", "u") == [[1] * 40, [2] * 40]


@pytest.mark.usefixtures("client")
def test_a_launch_reads_one_stream_and_writes_another() -> None:
    launch(model("leg([1, 2])"))
    launch(["nccopy", "sluice:his.nc", "his2.nc"])
    run(*READ, "nccopy", "his2.nc", "copy.nc")
    assert values_of("copy.nc", "v") == [[1] * 40, [2] * 40]
    assert "no complete step" in refused("ncdump", "sluice:nothing")
    assert "give it last" in launch(["true"], pattern="--keep-files", exits=2)


def test_a_points_series_reads_only_that_point(client: sluice.Client) -> None:
    values = np.random.default_rng(0).random((256, 256), np.float32)
    declaration = sluice.Declaration([sluice.Array("a", "f4", (256, 256))], consumers={"test": 1})
    with client.writer(stream_of("sea")) as writer:
        for step in range(40):
            writer.put(step, {"a": values}, declaration)

    def sent(read: str) -> int:
        """Bytes for each step."""
        before = client.status().nodes
        run(*READ, *model(f"a = netCDF4.Dataset('sluice:sea')['a']; {read}"))
        both = zip(before, client.status().nodes, strict=True)
        return sum(now.usage.sent_bytes - was.usage.sent_bytes for was, now in both) // 40

    assert sent("a[:]") > values.nbytes // 2
    # A read costs more while a slow node is read around.
    wait_until(lambda: sent("a[:, 5, 7]; [a[n, 5, 7] for n in range(40)]") < 1000)
    client.rewind(stream_of("sea"), 0)


def test_a_worker_releases_only_what_its_tool_has_done(client: sluice.Client) -> None:
    run("sluice", "subscribe", stream_of(), "means")
    launch(model("leg([1, 2, 3])"), readers=[])
    work = ["sluice", "work", stream_of(), "means", "--netcdf", "--"]
    Path("0").mkdir()
    tool = ["cdo", "-s", "mulc,2", "{file}", "{step}/twice.nc"]
    assert subprocess.run([*work, *tool], check=False).returncode == 1  # It lacks the folder 1.
    assert series(client) == [2, 3]
    run(*work, "sh", "-c", 'mkdir {step}; cdo -s mulc,2 "$SLUICE_FILE" {step}/twice.nc')
    assert series(client) == []
    for step in range(3):
        assert np.ravel(values_of(f"{step}/twice.nc", "u")).tolist() == [2 * step + 2] * 40
    assert not list(Path(".sluice-netcdf").glob("launch-*"))


def test_rows_that_are_fetched_ahead(client: sluice.Client) -> None:
    values = np.random.default_rng(0).random((6, 4, 1 << 17), np.float32)
    np.save("values.npy", values)
    arrays = [sluice.Array("a", "f4", values.shape[1:])]
    with client.writer(stream_of("sea")) as writer:
        for step, row in enumerate(values):
            writer.put(step, {"a": row}, sluice.Declaration(arrays, consumers={"test": 1}))
    program = f"""
    a, values = netCDF4.Dataset("sluice:sea")["a"], np.load("values.npy")
    assert os.system("sluice rewind {stream_of("sea")} 5 >&2") == 0
    for row in 0, 1, 2, 0, 1, 3, 4, 5:
        print(all((a[row, k] == values[row, k]).all() for k in range(4)), file=sys.stderr)
    """
    said = refused(*model(program))
    assert (said.count("True"), said.count("False")) == (7, 0)
    assert "step 5" in said
    assert "rewound" in said
    client.rewind(stream_of("sea"), 0)


@pytest.mark.parametrize("name", ["his.nc", "sluice:his.nc"])
@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("file['time'][0]", "file['time'][1]"),  # A stub's notes have these.
        ("[file['u'][1, x] for x in range(3)]", "file['u'][1, 3]"),
        ("file['u'][0], file['v'][0], file['u'][1]", "file['v'][1]"),
    ],
    ids=["noted", "ahead", "row"],
)
@pytest.mark.usefixtures("client")
def test_what_is_at_hand_is_not_given_after_a_rewind(name: str, before: str, after: str) -> None:
    launch(model("leg([1, 2, 3])"))
    program = f"""
    import time
    file = netCDF4.Dataset({name!r})
    {before}
    assert os.system("sluice rewind {stream_of()} 1") == 0
    time.sleep(0.02)  # What was fetched is trusted for 10 ms.
    try:
        {after}
    finally:
        print("kept", file["time"][0], file["u"][0, 0], file=sys.stderr)
    """
    said = refused(*model(program))
    assert "rewound" in said
    assert "kept 1.0 1.0" in said


@pytest.mark.usefixtures("client")
def test_a_step_that_the_readers_own_launch_replaces_is_an_error() -> None:
    append = model("with netCDF4.Dataset('his.nc', 'a') as f: write(f, 1, 7)")
    program = f"""
    import subprocess
    subprocess.run({model("leg([1, 2])")!r}, check=True)
    file = netCDF4.Dataset("his.nc")
    subprocess.run(["sluice", "rewind", {stream_of()!r}, "1"], check=True)
    subprocess.run({append!r}, check=True)
    file["u"][1]
    """
    assert "rewound" in launch(model(program), exits=1)


def test_a_stub_does_not_show_a_namesake_in_another_cluster(
    client: sluice.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    rules = "stream = history"
    launch(model("leg([1, 2])"), rules=rules, readers=ARCHIVE)
    launch(model("leg([3, 4], 'his2.nc')"), rules="stream = other")
    launch(model("leg([5, 6], 'his3.nc')"), rules="stream = moved")
    run("sluice", "export", "--to", "saved", "moved")
    assert client.observer("other").steps() == [0, 1]
    with running_cluster(tmp_path / "next") as cluster:
        monkeypatch.setenv("SLUICE_CLUSTER", str(cluster))
        run("sluice", "import", "--from", "saved")
        Path("again").mkdir()
        with contextlib.chdir("again"):
            launch(model("leg([7, 8])"), rules=rules)
            launch(model("leg([7, 8], 'his2.nc')"), rules="stream = other")
        run("sluice", "rewind", "history", "1")
        for name, wanted in ("his.nc", [1, 2]), ("his3.nc", [5, 6]):
            run(*READ, "nccopy", name, "copy.nc")
            assert values_of("copy.nc", "u") == [[each] * 40 for each in wanted]
        assert "another cluster" in refused("ncdump", "his2.nc")


@pytest.mark.usefixtures("client")
def test_a_workers_file_does_not_come_to_show_a_later_step() -> None:
    run("sluice", "subscribe", stream_of(), "late")
    launch(model("leg([1, 2])"), readers=[])
    script = 'test {step} = 0 || ! ncdump "$(cat first)" && echo {file} >first'
    script += " && ncdump {file}"
    run("sluice", "work", stream_of(), "late", "--netcdf", "--", "sh", "-c", script)


@pytest.mark.usefixtures("client")
def test_a_stub_whose_variable_changed_its_units() -> None:
    program = """
    with create() as f:
        for record, units in enumerate("mmK"):
            f["u"].units = units
            write(f, record, record)
    """
    launch(model(program))
    run(*READ, "nccopy", "his.nc", "copy.nc")
    assert values_of("copy.nc", "u") == [[each] * 40 for each in range(3)]
