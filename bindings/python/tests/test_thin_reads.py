"""Strides, points and statistics agree with NumPy and xarray, however the writers cut the array."""

import contextlib
import json
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal

import sluice
from sluice import Array, IndexList, Piece, Statistics, Step, errors
from support import PATIENCE, Values, declare, hand_over

DIMS = ("z", "y", "x")
PUT = np.random.default_rng(1).integers(-9, 9, (4, 90, 110)).astype("f8")
LAND = np.zeros(PUT.shape, bool)
LAND[:, 30:60, :50] = True
VALUES = np.where(LAND, 0, PUT)
MASKED = xarray.DataArray(np.where(LAND, np.nan, PUT), dims=DIMS)


def pieces_of(cut: str, name: str, rank: int) -> list[Piece]:
    if cut == "tiles":
        row, column = 30 * rank, 50 * (rank == 1)
        return [Piece(name, PUT[:, row : row + 30, column:], (0, row, column))]
    if cut == "points":
        cells = np.random.default_rng(2).permutation(np.flatnonzero(~LAND[0]))[rank::3]
        return [Piece(name, PUT.reshape(4, -1)[:, cells], (0, IndexList(cells, axes=2)))]
    rows = np.array([row for row in range(rank, 90, 3) if not LAND[0, row, 0]])
    coast = [Piece(name, PUT[:, 30:60, 50:], (0, 30, 50))] * (rank == 0)
    return [Piece(name, PUT[:, rows], (0, IndexList(rows), 0)), *coast]


@pytest.fixture(params=["tiles off", "tiles on", "points on", "rows off"])
def step(
    request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch, cluster: Path, stream: str
) -> Iterator[Step]:
    """The first array leaves the others at odd offsets, so that fragments end inside elements."""
    cut, packing = request.param.split()
    monkeypatch.setenv("SLUICE_PACKING", packing)
    fields = [Array(name, "f8", PUT.shape, dims=DIMS, fill=0, convertible=True) for name in "tu"]
    layout = declare(Array("odd", "u1", 3), *fields, participants=3)
    with sluice.connect(cluster) as client:
        for rank in range(3):
            odd = Piece("odd", np.ones(1, "u1"), (rank,))
            with client.writer(stream, rank) as writer:
                writer.put(0, [odd, *pieces_of(cut, "t", rank), *pieces_of(cut, "u", rank)], layout)
        opened = client.reader(stream, "analysis").next()
        yield opened
        opened.release()


@contextlib.contextmanager
def step_of(client: sluice.Client, stream: str, array: Array, values: Values) -> Iterator[Step]:
    with client.writer(stream) as writer:
        writer.put(0, {array.name: values}, declare(array))
    opened = client.reader(stream, "analysis").next()
    yield opened
    opened.release()


def any_term(draw: random.Random, length: int, shape: tuple[int, ...]) -> Any:
    kind = draw.choice(["slice", "slice", "int", "array", "array"])
    if kind == "array":
        return np.random.default_rng(draw.randrange(1000)).integers(-length, length, shape)
    if kind == "int":
        return draw.randrange(-length, length)
    return slice(draw.choice([None, draw.randrange(length)]), None, draw.choice([1, 2, 7, -1, -3]))


def test_any_index_picks_what_numpy_picks(step: Step) -> None:
    draw = random.Random(1)
    for _ in range(150):
        points = draw.choice([0, 1, 5, 5])
        shapes = [(points,), (points,), (2, 1)]
        terms = [any_term(draw, length, draw.choice(shapes)) for length in PUT.shape]
        if draw.random() < 0.3:
            at = draw.randrange(3)
            terms[at : at + draw.randrange(2)] = [...]
        if draw.random() < 0.3:
            terms.insert(draw.randint(0, len(terms)), None)
        index = tuple(terms)
        expected = np.asarray(VALUES[index])
        for values in step.read({"t": index, "u": index}).values():
            assert_array_equal(values, expected, strict=True, err_msg=str(index))
        assert_array_equal(step["t"].read(index, out=np.empty(expected.shape, "f4")), expected)


def test_a_lazy_dataset_picks_what_a_loaded_one_does(step: Step) -> None:
    draw = random.Random(2)
    for _ in range(60):
        outer = {dim: any_term(draw, MASKED.sizes[dim], (3,)) for dim in DIMS}
        for lazy in False, True:
            assert step.to_xarray("t", isel=outer, lazy=lazy)["t"].equals(MASKED.isel(outer))
        points = {
            dim: xarray.DataArray(term, dims=draw.choice("ppq")) if np.ndim(term) else term
            for dim, term in outer.items()
        }
        picked = step.to_xarray("t", lazy=True)["t"].isel(points)
        assert picked.T.equals(MASKED.isel(points).T), points
        assert picked.equals(MASKED.isel(points)), points


def test_holes_are_found_among_very_many_points(client: sluice.Client, stream: str) -> None:
    array = Array("t", "f4", (700, 700), dims=("y", "x"), fill=0)
    diagonal = xarray.DataArray(np.arange(700), dims="point")
    with step_of(client, stream, array, np.zeros((500, 700), "f4")) as step:
        values = step.to_xarray(lazy=True)["t"].isel(y=diagonal, x=diagonal).values
    assert_array_equal(np.isnan(values), np.arange(700) >= 500)


def test_a_few_points_are_found_among_many_tiles(client: sluice.Client, stream: str) -> None:
    """The reader then asks where each point is. Two of these lie in one tile."""
    values = np.arange(48 * 5).reshape(48, 5)
    arrays = Array("t", "i8", values.shape), Array("u", "i8", values.shape, fill=-1)
    for rank in range(23):
        with client.writer(stream, rank) as writer:
            tiles = dict.fromkeys("tu", values[2 * rank : 2 * rank + 2])
            writer.put(0, tiles, declare(*arrays, participants=23), start=(2 * rank, 0))
    with client.reader(stream, "analysis").next() as step:
        points = [45, 0, 1], [4, 2, 3]
        for got in step.read({"t": points, "u": points}).values():
            assert_array_equal(got, values[points])
        assert step["u"][[0, 1, 47], 0].tolist() == [0, 5, -1]
        with pytest.raises(errors.HoleError, match=r"\[47, 0\]"):
            step["t"][[0, 1, 47], 0]
        step.release()


def test_a_thin_read_costs_its_own_bytes(client: sluice.Client, stream: str) -> None:
    data = np.random.default_rng(1).random((8, 1000, 1000), np.float32)
    two = xarray.DataArray([1, 998], dims="station")
    with step_of(client, stream, Array("v", "f4", data.shape, dims=DIMS), data) as step:
        lazy = step.to_xarray(lazy=True)["v"]
        reads: list[tuple[Any, Any]] = [
            (lambda: step["v"][:, ::8, ::8], data[:, ::8, ::8]),
            (lambda: step["v"][:, [1, 998], [5, 7]], data[:, [1, 998], [5, 7]]),
            (lambda: lazy.isel(y=[1, 998]).values, data[:, [1, 998]]),
            (lambda: lazy.isel(y=two, x=two).values, data[:, [1, 998], [1, 998]]),
            (lambda: step["v"].statistics().max, data.max()),
        ]
        for read, wanted in reads:
            deadline = time.monotonic() + PATIENCE
            while not is_thin(client, read, wanted):
                assert time.monotonic() < deadline


def is_thin(client: sluice.Client, read: Callable[[], Values], wanted: Values) -> bool:
    """A read may cost more only while a node is shunned, since it may be read around."""
    before = client.status().nodes
    assert_array_equal(read(), wanted)
    after = client.status().nodes
    if not all(node.up for node in [*before, *after]):
        return False
    earlier, later = (sum(node.usage.sent_bytes for node in nodes) for nodes in (before, after))
    if later - earlier <= 1.25 * wanted.nbytes + 8192:
        return True
    assert any(node.ailment != "none" for node in [*before, *after]), later - earlier
    return False


def test_statistics_leave_out_holes_but_not_zeros(step: Step) -> None:
    box: Any
    for box in np.s_[...], np.s_[1, 20:70, ::-1], np.s_[0, 0, 0]:
        known = np.asarray(PUT[box])[~LAND[box]]
        for found in step.statistics({"u": box, "t": box}).values():
            assert (found.count, found.min, found.max) == (known.size, known.min(), known.max())
            assert found.mean == pytest.approx(known.mean(), rel=1e-15)
    for box in np.s_[:, 40, :50], np.s_[:0]:
        found = step["t"].statistics(box)
        assert found.count == 0
        assert np.isnan([found.min, found.max, found.mean]).all()
    assert step.statistics()["odd"] == Statistics(3, 1, 1, 1)
    with pytest.raises(IndexError, match="of a box"):
        step["t"].statistics(np.s_[::2])


@pytest.mark.parametrize("shared", [False, True])
@pytest.mark.parametrize(
    "dtype", ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f2", "f4", "f8"]
)
def test_statistics_reach_the_ends_of_each_type(
    client: sluice.Client, stream: str, dtype: str, shared: bool
) -> None:
    limits: Any = np.finfo(dtype) if "f" in dtype else np.iinfo(dtype)
    values = np.array([limits.min, 3, *[limits.max] * 998], dtype)
    least, most = values[0].item(), values[-1].item()
    with step_of(client, stream, Array("v", dtype, 1000, fill=3, shared=shared), values) as step:
        found = step["v"].statistics()
    assert (found.count, found.min, found.max) == (999, least, most)
    assert found.mean == pytest.approx(least / 999 + most / 999 * 998, rel=1e-14)


@pytest.mark.parametrize(
    ("values", "declared", "expected"),
    [
        (
            [1, np.nan, 1e20, -999.9, 4],
            {"fill": 1e20, "attrs": {"missing_value": -999.9}},
            (2, 1, 4, 2.5),
        ),
        ([0, 1, 3], {"attrs": {"_FillValue": 0}}, (2, 1, 3, 2)),
        ([19.5, 1.1], {"keep_bits": 3}, (2, 1.125, 20, 10.5625)),
        ([1, np.inf], {}, (2, 1, np.inf, np.inf)),
        ([-np.inf, np.inf], {}, (2, -np.inf, np.inf, np.nan)),
        ([2.0**-149, 3 * 2.0**-149], {}, (2, 2.0**-149, 3 * 2.0**-149, 2.0**-148)),
    ],
)
def test_statistics_are_of_the_stored_values_that_are_not_missing(
    client: sluice.Client, stream: str, values: list[float], declared: Any, expected: Any
) -> None:
    array = Array("v", "f4", len(values), **declared)
    with step_of(client, stream, array, np.array(values, "f4")) as step:
        found = step["v"].statistics()
    assert_array_equal((found.count, found.min, found.max, found.mean), expected)


def test_a_complex_array_has_no_statistics(client: sluice.Client, stream: str) -> None:
    with hand_over(client, stream, {"c": np.ones(2, "c8"), "b": np.arange(4) > 0}) as step:
        assert step.statistics() == {"b": Statistics(4, 0, 1, 0.75)}
        with pytest.raises(errors.InvalidArgumentError, match="is complex"):
            step["c"].statistics()
        step.release()


def test_the_command_picks_and_summarizes(step: Step, cluster: Path, stream: str) -> None:
    def run(verb: str, *options: str, points: str = "") -> subprocess.CompletedProcess[bytes]:
        command = ["sluice", verb, stream, str(step.number), f"--cluster={cluster}", "--array=t"]
        output = ["--observe", "-o", "-"] * (verb == "get")
        return subprocess.run(
            [*command, *output, *options], input=points.encode(), capture_output=True, check=False
        )

    assert run("get", "--select=-1, ::8,5:-5:3").stdout == VALUES[-1, ::8, 5:-5:3].tobytes()
    assert run("get", "--select=[..., 7]").stdout == VALUES[..., 7].tobytes()
    stations = run("get", "--select=::2", "--points=-", points="# y x\n80 3\r\n1,-1\n\n80 3")
    assert stations.stdout == VALUES[::2, [80, 1, 80], [3, -1, 3]].tobytes()
    old_mac = run("get", "--select=::2", "--points=-", points="# y x\r80 3\r1,-1\r80 3\r")
    assert old_mac.stdout == stations.stdout
    assert run("get", "--points=-", points="1\r2").stdout == VALUES[..., [1, 2]].tobytes()
    assert b"'4' is no index" in run("get", "--select=4").stderr
    assert b"a step of 1 or more" in run("get", "--select=::0").stderr
    assert b"line 2" in run("get", "--points=-", points="1 2\n3").stderr
    assert b"no list of indices" in run("get", "--select=[[0, 1]]").stderr
    saved = run("get", "--select=0,", "--points=-", points='8.000e+01 3.0\n#4 4\n"1";"2"')
    assert saved.stdout == VALUES[0, [80, 1], [3, 2]].tobytes()
    for cell in "#N/A", "1.5", "nan", "1,0":
        assert (
            f"'{cell}' is no".encode() in run("get", "--points=-", points=f"1;2\n{cell};2").stderr
        )
    row = PUT[0, 0, :64]
    assert json.loads(run("stats", "--select=0,0,:64", "--json").stdout)["arrays"] == [
        {"name": "t", "count": 64, "min": row.min(), "max": row.max(), "mean": row.mean()}
    ]
