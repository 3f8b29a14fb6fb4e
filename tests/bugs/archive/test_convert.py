"""`sluice convert` gives netCDF's tools an archive's rows, with a true time axis."""

import os
import signal
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray
from following import SHAPES, Archiver, DatedModel

import sluice
from lab import BUILD, PATIENCE, SLUICE, Cluster, Lab, run, wait_until
from lab.archives import archive, opened, put_and_archive
from lab.models import put_stream
from lab.netcdf_files import cdo, convert, loaded, raw
from lab.releases import program_of

TIME = sluice.Array("time", "float64", units="hours since 2000-01-01", attrs={"bounds": "ends"})
PLACED = {"coordinates": "time lat lon", "cell_methods": "time: mean"}
ARRAYS = [
    TIME,
    sluice.Array("ends", "float64", 2, dims="two"),
    sluice.Array("lat", "float64", (2, 3), dims=("y", "x"), units="degrees_north"),
    sluice.Array("lon", "float64", (2, 3), dims=("y", "x"), units="degrees_east"),
    sluice.Array("tas", "float32", (2, 3), dims=("y", "x"), attrs=PLACED),
]
LATER_NETCDF = BUILD / "deps/netcdf/lib/libnetcdf.so"
GRID = np.arange(6).reshape(2, 3) / 10


def put_two_days(cluster: Cluster) -> None:
    hours = [
        {"time": np.array(hour + 1.0), "ends": np.array([hour, hour + 1.0])}
        | {"lat": GRID, "lon": GRID, "tas": np.full((2, 3), hour, np.float32)}
        for hour in range(48)
    ]
    put_stream(cluster, ARRAYS, hours)


def put_for_two_archives(cluster: Cluster, first: int = 0) -> None:
    declaration = sluice.Declaration([TIME], consumers={"archive": 1, "means": 1})
    with cluster.connect().writer("s") as model:
        for step in first, first + 1:
            model.put(step, {"time": np.array(float(step))}, declaration)


def two_days(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    put_two_days(cluster)
    archive(cluster).must()


def first_point(*words: object) -> list[str]:
    return cdo("--use_time_bounds", "outputf,%g", "-selindexbox,1,1,1,1", *words)


def files() -> list[str]:
    return sorted(path.name for path in Path().glob("*out*.nc*"))


def state_of(folder: str) -> dict[Path, int]:
    return {path: path.stat().st_mtime_ns for path in [Path(folder), *Path(folder).rglob("*")]}


def test_cdo_finds_time_and_grid_in_archives_of_0_5(lab: Lab) -> None:
    old = lab.up("--nodes", 3, program=program_of("0.5.0"))
    for group in "archive", "means":
        old.sluice("subscribe", "s", group).must()
    old.call(put_two_days)
    archive(old).must()
    archive(old, "--mean", 7, "--group", "means", to="means").must()
    before = state_of("out")
    convert().must()
    convert(folder="means", to="means.nc").must()
    assert state_of("out") == before
    assert first_point("-daymean", "out.nc") == ["11.5", "35.5"]
    assert cdo("showname", "out.nc") == ["tas"]
    assert "curvilinear" in cdo("griddes", "means.nc")
    assert first_point("means.nc") == ["3", "10", "17", "24", "31", "38", "44.5"]
    assert loaded("means.nc").tas.cell_methods == "time: mean"


def test_folders_of_0_4_know_their_own_files(lab: Lab) -> None:
    old = lab.up("--nodes", 3, name="old", program=program_of("0.4.0"))
    old.call(put_for_two_archives)
    archive(old).must()
    archive(old, "--mean", 2, "--group", "means", to="means").must()
    convert().must()
    assert "was not made from this archive" in convert(folder="means").err
    cluster = lab.up("--nodes", 3)
    put_for_two_archives(cluster, first=1)
    archive(cluster, "--replace").must()
    convert().must()
    assert raw("out.nc", "step") == [0, 1, 2]


def test_rows_without_a_time_get_a_file_of_their_own(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "archive").must()
    time = sluice.Array("time", "float64", 1, dims="time", units=TIME.units)
    tas = sluice.Array("tas", "float32", (1, 2, 3), dims=("time", "y", "x"), attrs=PLACED)
    hours = [
        ([time, tas], {"time": np.array([hour * 12.0]), "tas": np.full((1, 2, 3), hour, "f4")})
        for hour in range(4)
    ]
    put_and_archive(cluster, [(ARRAYS[2:4], {"lat": GRID, "lon": GRID}), *hours])
    assert "1 row without a time" in convert().must().text
    assert first_point("-daymean", "out.nc") == ["0.5", "2.5"]
    assert raw("out.nc", "lat") == GRID.tolist()
    assert raw("out_undated.nc", "step") == [0]


@pytest.mark.parametrize("level", [0, 1, 5])
def test_chunks_of_any_shape_read_back(
    lab: Lab, monkeypatch: pytest.MonkeyPatch, level: int
) -> None:
    if level == 5 and LATER_NETCDF.exists():
        monkeypatch.setenv("SLUICE_LIBNETCDF", str(LATER_NETCDF))
    shapes = SHAPES | {"deep": (2, 3, 700, 601), "empty": (0, 2), "a/b ": (7,), ".dot": (5000,)}
    draw = np.random.default_rng(level)
    values = {name: draw.integers(0, 99, shape).astype("f4") for name, shape in shapes.items()}
    values["noise"] = draw.integers(0, 256, 2**22, np.uint8)
    attrs = {"CLASS": "x", "_NCProperties": "y", "a/b": ["one", "two"], "half": np.float16(1.5)}
    arrays = [
        sluice.Array(name, each.dtype, each.shape, attrs=attrs) for name, each in values.items()
    ]
    cluster = lab.up("--nodes", 3, "--memory", "256MiB")
    put_stream(cluster, arrays, [values] * 2)
    archive(cluster).must()
    convert("--deflate", level).must()
    file = loaded()
    for name, wanted in values.items():
        shown = {"a/b ": "a%2Fb _", ".dot": "_%2Edot"}.get(name, name)
        np.testing.assert_array_equal(file[shown], [wanted] * 2, name)
        assert file[shown].encoding["complevel"] == level


def test_holes_get_the_models_own_mark(lab: Lab) -> None:
    """CDO knows only one."""
    marked = sluice.Array("a", "float32", 4, fill=9e36, dims="x", attrs={"missing_value": -1.0})
    large = sluice.Array("large", "int64")
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        start = [sluice.Piece("a", np.array([2, -1, 4], "f4")), sluice.Piece("large", 2**60 + 1)]
        model.put(0, start, sluice.Declaration([marked, large]))
        model.put(1, {"a": np.ones(4, "f4")}, sluice.Declaration([marked]))
    archive(cluster, "--exact-integers").must()
    convert().must()
    assert cdo("outputf,%g", "-fldsum", "-selname,a", "out.nc") == ["6", "4"]
    assert raw("out.nc", "large") == [2**60 + 1, loaded().large.sluice_missing_value]


def test_what_a_cf_checker_refused(lab: Lab) -> None:
    packing = {"scale_factor": np.float32(0.5), "add_offset": np.float32(100)}
    flags = {"standard_name": "status_flag", "flag_values": [0, 1], "flag_meanings": "a b"}
    arrays = [
        sluice.Array("time", "float64", units=TIME.units),
        sluice.Array("packed", "int16", attrs=packing | {"actual_range": [100.0, 102.0]}),
        sluice.Array("flag", "int8", attrs=flags),
    ]
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "means").must()
    values = [
        {"time": np.array(12.0 * n), "packed": np.array(n, "i2"), "flag": np.array(n % 2, "i1")}
        for n in range(4)
    ]
    put_and_archive(cluster, [(arrays, each) for each in values])
    statistics = ["--mean", "day", "--sum", "day", "--max", "day"]
    archive(cluster, *statistics, "--group", "means", to="means").must()
    convert("--per", "day").must()
    convert(folder="means", to="means.nc").must()
    with netCDF4.Dataset(files()[0]) as day, netCDF4.Dataset("means.nc") as means:
        assert "actual_range" not in vars(day["packed"])
        for name in "packed", "packed_sum":
            assert not packing.keys() & vars(means[name])
        assert means["packed"][:].tolist() == [100.25, 101.25]
        assert means["packed_sum"][:].tolist() == [200.5, 202.5]
        assert means["packed_max"][:].tolist() == [100.5, 101.5]
        assert "standard_name" not in vars(means["flag"])
        assert means["flag_max"].standard_name == "status_flag"


def test_files_go_by_the_bounds_and_only_its_own_are_replaced(lab: Lab) -> None:
    two_days(lab)
    convert("--per", "day").must()
    assert files() == ["out_2000-01-01.nc", "out_2000-01-02.nc"]
    assert raw("out_2000-01-02.nc", "step") == list(range(24, 48))
    with netCDF4.Dataset("out_2000-01-01.nc") as file:
        assert file.dimensions["time"].isunlimited()
        assert "_FillValue" not in file["time"].ncattrs() + file["ends"].ncattrs()
    run("nccopy", "out_2000-01-01.nc", "out_2000-01-09.nc").must()
    assert convert("--per", "day").must().text.count("up to date") == 2
    assert "out_2000-01-09.nc" in files()
    Path("out.nc").write_text("mine")
    assert "--replace" in convert().err
    assert Path("out.nc").read_text() == "mine"
    convert("--replace").must()
    convert(to="all_1.nc").must()
    convert("--per", "year", to="all.nc").must()
    assert Path("all_1.nc").exists()
    os.mkfifo("pipe.nc")
    assert "no plain file" in convert("--replace", to="pipe.nc").err
    assert "lies in the archive" in convert(to="out/tas/../x.nc").err
    assert "is no archive" in convert(folder="typo").err
    assert "is a folder" in convert(to=".").err
    assert convert("--per", "week").code == 2
    lacking = run("env", "SLUICE_LIBNETCDF=nowhere.so", SLUICE, "convert", "out", "--to", "x.nc")
    assert "needs netCDF" in lacking.err


def test_kills_and_a_full_disk_leave_only_whole_files(lab: Lab) -> None:
    model = DatedModel(lab.up("--nodes", 3, "--memory", "256MiB"), SHAPES)
    model.put(*range(3))
    model.writer.close()
    archive(model.cluster).must()
    full = convert(to=lab.tmpfs("small", "1m") / "out.nc")
    assert (full.code, list(Path("small").iterdir())) == (1, []), full
    assert "No space left" in full.err

    # It cannot end while it waits for a chunk.
    chunk = next(Path("out/big").glob("0.*"))
    chunk.rename("chunk")
    os.mkfifo(chunk)
    stuck = lab.spawn(SLUICE, "convert", "out", "--to", "out.nc")
    wait_until(files, "a draft")
    stuck.send_signal(signal.SIGKILL)
    stuck.wait()
    assert not Path("out.nc").exists()
    Path("chunk").rename(chunk)
    convert().must()
    assert files() == ["out.nc"]
    np.testing.assert_array_equal(loaded().big, opened().big)


def test_it_follows_an_archive_through_a_rewind(lab: Lab) -> None:
    model = DatedModel(lab.up("--nodes", 3))
    words = ["convert", "out", "--to", "out.nc", "--per", "day", "--follow", "--wait", "10m"]
    follower = lab.spawn(SLUICE, *words, stdout=subprocess.DEVNULL)
    archiver = Archiver(lab)
    days = [f"out_2000-01-0{day}.nc" for day in (1, 2, 3)]
    model.put(0, 1, 30, 31, 50)
    wait_until(lambda: files() == days[:2], "two whole days")
    Path(days[0]).rename("first.nc")
    model.restart(31)
    wait_until(lambda: files() == [days[1] + ".rewound"], "the second day to be withdrawn")
    model.put(31, 60)
    model.writer.close()
    archiver.finish()
    assert follower.wait(PATIENCE) == 0
    joined = xarray.concat([loaded(name).small for name in ["first.nc", *days[1:]]], "clock")
    np.testing.assert_array_equal(joined, opened().small)
    assert not Path(days[0]).exists()

    # Neither an old end nor an archive that has died keeps it waiting for ever.
    convert("--follow", "--wait", 0).must()
    model.restart(60)
    model.put(70)
    archiver = Archiver(lab)
    model.await_release()
    archiver.kill()
    assert convert("--follow", "--wait", 0).code == 75
    assert raw("out.nc", "step") == sorted(model.history)
