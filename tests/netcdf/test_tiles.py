"""A file for each tile, with the attributes that each model gives it."""

import re
import shlex
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray
from harness import run
from launching import launch, model, series, steps_of, stream_of

import sluice
from support import running_cluster

pytest_plugins = ["launch_fixtures"]

# Four processes write a grid of 6 by 8 cells. `u` lies on the edges, if the model has them.
TILES = """
PREFIX = ""
def tile(kind, number, times, reopens_at=None, first_folder=None, warmth=0):
    top, left = number // 2 * 3, number % 2 * 4
    names = {"mitgcm": f"his.t{number + 1:03}.nc", "fms": f"his.nc.{number:04}"}
    name = names.get(kind, f"his_{number:04}.nc")
    if first_folder is not None:
        os.mkdir(f"mnc_{first_folder + number:04}")
        name = f"mnc_{first_folder + number:04}/{name}"
    x, y, edges = ("X", "Y", "Xp1") if kind in ("mitgcm", "fms") else ("X", "Y", "X")
    halo = int(kind == "xios")
    places = {
        x: np.arange(left - halo * (left > 0), left + 4 + halo * (left == 0)),
        y: np.arange(top, top + 3),
        "Xp1": np.arange(left, left + 5),
    }
    file = netCDF4.Dataset(PREFIX + name, "w" if reopens_at is None else "a")
    def put(name, dims, index, values):
        if name not in file.variables:
            file.createVariable(name, "f8", dims)
        file[name][index] = values
        if kind == "mitgcm":
            file.sync()
    if reopens_at is None:
        file.setncatts({
            "mitgcm": dict(
                MITgcm_mnc_ver=0.9, tile_number=number + 1, bi=number, sNx=4, sNy=3, Nx=8, Ny=6
            ),
            "fms": dict(NumFilesInSet=4, filename=name),
            "xios": dict(
                DOMAIN_number_total=4, DOMAIN_number=number, DOMAIN_dimensions_ids=[1, 2],
                DOMAIN_size_global=[8, 6], DOMAIN_position_first=[places[x][0] + 1, top + 1],
                DOMAIN_position_last=[places[x][-1] + 1, top + 3], uuid=name,
                DOMAIN_halo_size_start=[int(left > 0), 0], DOMAIN_halo_size_end=[int(left == 0), 0],
            ),
            "other": dict(me=number + 1, i0=left + 1, j0=top + 1, width=8, host=name),
        }[kind])
        for dim in dict.fromkeys([x, y, edges]):
            file.createDimension(dim, len(places[dim]))
            put(dim, dim, ..., places[dim])
            if kind == "fms":
                length = {x: 8, y: 6, edges: 9}[dim]
                file[dim].axis = dim[0]
                file[dim].domain_decomposition = [1, length, *(places[dim][[0, -1]] + 1)]
        file.createDimension("T", None)
    for record, time in enumerate(times, reopens_at or 0):
        put("T", "T", record, time)
        for name, dim in ("t", x), ("u", edges):
            values = 100 * time + 10 * places[y][:, None] + places[dim]
            put(name, ("T", y, dim), record, values + warmth * (number == 2))
    file.close()

def tiles(*arguments):
    for number in range(4):
        if os.fork() == 0:
            tile(arguments[0], number, *arguments[1:])
            sys.exit()
    sys.exit(any([os.wait()[1] for _ in range(4)]))
"""
RULES = "tile = me\ntiles = 4\nsplit X = i0 width\nsplit Y = j0 6\ncount_from = 1\nleave_out = host"


def assert_joined(
    client: sluice.Client, times: list[int], edges: int = 9, path: str = "his.nc"
) -> None:
    steps = steps_of(client, stream_of(path))
    assert [float(step["T"][...]) for step in steps] == times
    for time, step in zip(times, steps, strict=True):
        np.testing.assert_array_equal(step["X"], np.arange(8))
        np.testing.assert_array_equal(step["Y"], np.arange(6))
        for name, width in ("t", 8), ("u", edges):
            wanted = 100 * time + 10 * np.arange(6)[:, None] + np.arange(width)
            np.testing.assert_array_equal(step[name], wanted)


@pytest.mark.parametrize("kind", ["mitgcm", "fms", "xios", "other"])
def test_tiles_are_joined(client: sluice.Client, kind: str) -> None:
    rules = RULES if kind == "other" else ""
    launch(model(f"{TILES}tiles({kind!r}, [1, 2, 3])"), pattern="his*", rules=rules)
    assert_joined(client, [1, 2, 3], 9 if kind in ("mitgcm", "fms") else 8)


def test_legs_and_restarts(client: sluice.Client) -> None:
    def leg(arguments: str, exits: int = 0) -> str:
        return launch(model(f"{TILES}tiles('mitgcm', {arguments})"), exits=exits)

    leg("[1, 2]")
    leg("[3, 4, 5]")
    leg("[7, 8, 9], 1")
    assert_joined(client, [1, 2, 3, 7, 8, 9])
    assert [each.attempt for each in client.status().streams if each.name == stream_of()] == [1]
    assert "sluice rewind" in leg("[8]", exits=1)
    assert_joined(client, [1, 2, 3, 7, 8, 9])


def test_mitgcm_makes_a_folder_for_each_process(client: sluice.Client) -> None:
    launch(model(f"{TILES}tiles('mitgcm', [1, 2], None, 1)"))
    launch(model(f"{TILES}tiles('mitgcm', [3], None, 5)"))
    assert_joined(client, [1, 2, 3], path="mnc/his.nc")
    # An ensemble's members run in folders with numbers.
    for member in "run_0001", "run_0002":
        Path(member).mkdir()
        launch(model(f"{TILES}os.chdir({member!r}); tiles('mitgcm', [1])"))
        assert_joined(client, [1], path=f"{member}/his.nc")


def test_mitgcm_begins_a_leg_with_the_last_record_again(client: sluice.Client) -> None:
    def leg(arguments: str, exits: int = 0) -> str:
        return launch(model(f"{TILES}tiles('mitgcm', {arguments})"), exits=exits)

    leg("[1, 2]")
    assert "no record" not in leg("[2]")
    leg("[2, 3, 4]")
    assert_joined(client, [1, 2, 3, 4])
    assert [each.attempt for each in client.status().streams if each.name == stream_of()] == [0]
    leg("[5], 2")
    assert_joined(client, [1, 2, 3, 5])
    # One tile has other values at that time.
    assert "sluice rewind" in leg("[5, 6], None, None, 1", exits=1)
    assert_joined(client, [1, 2, 3, 5])


def test_members_that_write_to_numbered_folders_elsewhere(client: sluice.Client) -> None:
    for number, member in enumerate("ab", 1):
        Path(member).mkdir()
        Path(f"scratch_{number:04}").mkdir()
        prefix = f"../scratch_{number:04}/"
        launch(model(f"{TILES}os.chdir({member!r}); PREFIX = {prefix!r}; tiles('mitgcm', [1])"))
        assert_joined(client, [1], path=f"{member}/scratch/his.nc")


def test_runs_from_one_folder_that_write_to_different_places(client: sluice.Client) -> None:
    Path("run").mkdir()
    for time, name in enumerate(["cold", "warm"], 1):
        Path(name, "mnc_0001").mkdir(parents=True)
        setting = f"os.chdir('run'); PREFIX = '../{name}/mnc_0001/'"
        launch(model(f"{TILES}{setting}; tiles('mitgcm', [{time}])"))
    assert_joined(client, [1], path="run/cold/mnc/his.nc")
    assert_joined(client, [2], path="run/warm/mnc/his.nc")


ONE_TILE = """
def mitgcm(units, times):
    with create() as file:
        file.setncatts(dict(MITgcm_mnc_ver=0.9, tile_number=1, sNx=4, sNy=3, Nx=4, Ny=3))
        file["time"].units = units
        for record, time in enumerate(times):
            write(file, record, time)
"""


def test_the_same_numbers_from_another_date_are_no_repeat(client: sluice.Client) -> None:
    launch(model(f"{ONE_TILE}mitgcm('days since 2000-01-01', [0])"))
    launch(model(f"{ONE_TILE}mitgcm('days since 2000-02-01', [0, 1])"))
    assert series(client) == [0, 0, 1]


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("was_archived", [True, False])
def test_a_repeat_in_a_new_cluster(tmp_path: Path, was_archived: bool) -> None:
    def leg(times: list[int], *readers: str, exits: int = 0) -> str:
        return launch(model(f"{TILES}tiles('mitgcm', {times})"), readers=readers, exits=exits)

    archive = ("--archive", "out")
    leg([1, 2], *archive)
    leg([2, 3], *(archive if was_archived else ("--consumers", "idle")))
    with running_cluster(tmp_path / "next") as cluster:
        there = ("--cluster", str(cluster))
        if not was_archived:
            advice = re.findall("sluice rewind .*", leg([3, 4], *archive, *there, exits=1))[0]
            run(*shlex.split(advice), *there)
        leg([3, 4], *archive, *there)
    saved = xarray.open_zarr("out/his.zarr")  # type: ignore[no-untyped-call]
    assert saved["T"].values.tolist() == [1, 2, 3, 4]


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("times", [[2, 3], [2]])
def test_a_stub_gives_the_record_that_was_passed_over(times: list[int]) -> None:
    for leg in [1, 2], times:
        launch(model(f"{ONE_TILE}mitgcm('s', {leg})"))
    read = "f = netCDF4.Dataset('his.nc'); assert list(f['time']) == list(f['u'][:, 0]) == "
    launch(model(f"{read}{times}"))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it comes too late")
@pytest.mark.usefixtures("client")
def test_fms_writes_a_static_field_at_the_close() -> None:
    program = model("""
        with create() as file:
            static = file.createVariable("h", "f4", "x")
            for record in range(3):
                write(file, record, record)
            static[:] = 1
    """)
    try:
        launch(program)
    except AssertionError as failure:
        if "'h' gets other values after a step has carried it" in str(failure):
            pytest.fail("a static field that comes after the records is refused")
        raise


def test_only_the_first_leg_of_tiles_has_the_mask(client: sluice.Client) -> None:
    def leg(time: int) -> None:
        program = f"""
        for number in range(2):
            with create(f"his_{{number}}.nc") as file:
                file.setncatts(dict(me=number, i0=40 * number, width=80))
                mask = file.createVariable("mask", "f4", "x", fill_value=-1)
                if {time} == 1:
                    mask[:] = 1
                write(file, 0, {time})
        """
        launch(model(program), rules="tile = me\ntiles = 2\nsplit x = i0 width")

    leg(1)
    leg(2)
    assert series(client, "mask") == [1, -1]


def test_a_tile_that_falls_behind_in_a_crash(client: sluice.Client) -> None:
    first = "for n in range(4): tile('fms', n, [1, 2][: 2 if n else 1])"
    launch(model(f"{TILES}{first}\ncrash()"), pattern="his*", exits=137)
    assert_joined(client, [1])
    launch(model(f"{TILES}tiles('fms', [5, 6], 1)"), pattern="his*")
    assert_joined(client, [1, 5, 6])


@pytest.mark.usefixtures("client")
def test_a_missing_tile_is_reported() -> None:
    program = model(f"{TILES}for n in range(3): tile('fms', n, [1])")
    assert "3" in launch(program, pattern="his*", exits=1).split("lacks tile")[1]
    assert Path("his.nc.0000").exists()


@pytest.mark.usefixtures("client")
def test_tiles_that_disagree_on_the_time() -> None:
    program = model(f"{TILES}for n in range(4): tile('fms', n, [n])")
    assert "'T'" in launch(program, pattern="his*", exits=1)


# Tiles of any shape, given as (top, bottom, left, right). `x` and `wind` lack one direction, and
# `levels` both, though it is too large for a shared array.
PATCHES = """
def patch(number, boxes, times, changed=None, unwritten=None, prefix="his"):
    top, bottom, left, right = boxes[number]
    y, x = np.arange(top, bottom), np.arange(left, right)
    with netCDF4.Dataset(f"{prefix}_{number}.nc", "w") as file:
        file.setncatts(dict(me=number, tiles=len(boxes), top=top, left=left))
        for name, length in ("time", None), ("y", len(y)), ("x", len(x)), ("z", 1100):
            file.createDimension(name, length)
        for name, dims in dict(
            x="x", y="y", levels="z", time="time", wind="time y", t="time y x"
        ).items():
            file.createVariable(name, "f8", dims.split())
        for name, values in ("x", x), ("y", y), ("levels", np.arange(1100)):
            if name != unwritten:
                file[name][:] = values + (name == changed)
        for record, time in enumerate(times):
            file["time"][record] = time
            file["wind"][record] = time + y + (changed == "wind" and record > 0)
            file["t"][record] = time + 10 * y[:, None] + x

def patches(boxes, times):
    for number in range(len(boxes)):
        if os.fork() == 0:
            patch(number, boxes, times)
            sys.exit()
    assert not any([os.wait()[1] for _ in boxes])
"""
PATCH_RULES = "tile = me\ntiles = tiles\nsplit x = left 8\nsplit y = top 6\nleave_out = tiles"
QUARTERS = [(0, 3, 0, 4), (0, 3, 4, 8), (3, 6, 0, 4), (3, 6, 4, 8)]
BRICKS = [(0, 2, 3, 8), (2, 4, 0, 2), (2, 4, 2, 7), (4, 6, 1, 5), (4, 6, 5, 6)]


@pytest.mark.parametrize(
    "legs", [[QUARTERS[1:]], [QUARTERS[1:3]], [BRICKS], [QUARTERS[1:], BRICKS, QUARTERS]]
)
def test_tiles_of_land_are_left_out(
    client: sluice.Client, legs: list[list[tuple[int, int, int, int]]]
) -> None:
    calls = "\n".join(f"patches({boxes}, [{2 * n}, {2 * n + 1}])" for n, boxes in enumerate(legs))
    launch(model(PATCHES + calls), rules=PATCH_RULES)
    steps = steps_of(client, stream_of())
    assert len(steps) == 2 * len(legs)
    y, x = np.arange(6), np.arange(8)
    for time, step in enumerate(steps):
        field = np.full((6, 8), netCDF4.default_fillvals["f8"])
        for top, bottom, left, right in legs[time // 2]:
            field[top:bottom, left:right] = time + 10 * y[top:bottom, None] + x[left:right]
        wanted = {"x": x, "y": y, "levels": np.arange(1100), "wind": time + y, "t": field}
        for name, values in wanted.items():
            np.testing.assert_array_equal(step[name], values, name)


@pytest.mark.parametrize(("name", "saved"), [("x", []), ("levels", []), ("wind", [1])])
def test_tiles_whose_copies_differ(client: sluice.Client, name: str, saved: list[int]) -> None:
    calls = f"for n in range(4): patch(n, {QUARTERS}, [1, 2], {name!r} if n == 3 else None)"
    said = launch(model(PATCHES + calls), rules=PATCH_RULES, exits=1)
    assert f"different values of '{name}'" in said
    assert series(client) == saved


@pytest.mark.parametrize("change", ["changed", "unwritten"])
def test_dated_tiles_get_no_fixed_values_of_the_last_file(
    client: sluice.Client, change: str
) -> None:
    calls = [
        f"for n in range(4): patch(n, {QUARTERS}, [{day}], prefix='his_{day}', {more})"
        for day, more in [(1, ""), (2, ""), (3, f"{change}='x'")]
    ]
    rules = f"{PATCH_RULES}\nstream = {stream_of()}"
    said = launch(model(PATCHES + "\n".join(calls)), rules=rules, exits=1)
    assert "variables without records differ" in said
    assert series(client) == [1, 2]


@pytest.mark.parametrize("order", [[0, 1, 2], [2, 1, 0]])
def test_the_edges_beside_a_tile_of_land(client: sluice.Client, order: list[int]) -> None:
    corners = """
        if kind == "fms":
            if "Yp1" not in file.dimensions:
                file.createDimension("Yp1", 4)
                put("Yp1", "Yp1", ..., np.arange(top, top + 4))
                file["Yp1"].setncatts(dict(axis="Y", domain_decomposition=[1, 7, top + 1, top + 4]))
            put("q", ("T", "Yp1", edges), record, 10 * file["Yp1"][:][:, None] + places[edges])
        put("T", "T", record, time)
"""
    three = TILES.replace("NumFilesInSet=4", "NumFilesInSet=3")
    three = three.replace('\n        put("T", "T", record, time)\n', corners)
    launch(model(f"{three}for n in {order}: tile('fms', n, [1, 2])"), pattern="his*")
    steps = steps_of(client, stream_of())
    assert len(steps) == 2
    for time, step in enumerate(steps, 1):
        places = 10.0 * np.arange(7)[:, None] + np.arange(9)
        u, q = 100 * time + places[:6], places
        u[3:, 5:] = q[4:, 5:] = netCDF4.default_fillvals["f8"]
        np.testing.assert_array_equal(step["u"], u)
        np.testing.assert_array_equal(step["q"], q)


def test_a_leg_after_a_rewind_decides_anew(client: sluice.Client) -> None:
    calls = f"""
patches({QUARTERS[1:]}, [0, 1])
assert os.system("sluice rewind {stream_of()} 0") == 0
patches({QUARTERS}, [0, 1])
patches({QUARTERS[1:]}, [2, 3])
"""
    launch(model(PATCHES + calls), rules=PATCH_RULES)
    assert series(client) == [0, 1, 2, 3]
