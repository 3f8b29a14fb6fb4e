"""Attributes, shared arrays, and what xarray and dask make of them."""

import pickle
from pathlib import Path
from typing import Any

import dask.array
import distributed
import numpy as np
import pytest
from numpy.testing import assert_array_equal

import sluice
from sluice import Array, Piece, errors
from support import declare, hand_over, held_steps

ATTRS: dict[str, Any] = {
    "title": "Baie de Fundy, \u00e9t\u00e9",
    "empty": "",
    "flags": ["land", "", "sea ice"],
    "one": ["alone"],
    "count": 2**63 + 1,
    "narrow": np.int8(-3),
    "nan": np.float32("nan"),
    "phase": 1 - 2j,
    "range": np.array([0, 7, 6000], ">u2")[::2],
    "single": [2.5],
    "none": np.array([], np.float32),
}
FIELD = np.arange(48.0).reshape(6, 8)


def test_attributes_come_back_with_their_types(client: sluice.Client, stream: str) -> None:
    declaration = declare(Array("t", "int64", attrs=ATTRS), attrs=ATTRS)
    with client.writer(stream) as writer:
        writer.put(0, {"t": 1}, pickle.loads(pickle.dumps(declaration)))
    step = client.reader(stream, "analysis").next()
    assert step.declaration == declaration
    for attrs in (step.attrs, step["t"].attrs):
        assert list(attrs) == list(ATTRS)
        for name, value in ATTRS.items():
            given, got = np.asarray(value), np.asarray(attrs[name])
            assert (got.shape, got.dtype.name) == (given.shape, given.dtype.name)
            assert_array_equal(got, given)


@pytest.mark.parametrize(
    "value",
    [
        None,
        True,
        b"raw",
        {"a": 1},
        [1, "a"],
        [[1], [1, 2]],
        np.eye(2),
        2**64,
        [2**63, -1, 0.5, 2**53 + 1],
    ],
)
def test_a_value_that_cannot_be_kept_exactly_is_refused(value: object) -> None:
    with pytest.raises(errors.InvalidArgumentError, match="attribute 'odd'"):
        declare(attrs={"odd": value})


@pytest.mark.parametrize(
    ("array", "error", "message"),
    [
        (Array("t", "int8", attrs={"a": "x\0y"}), errors.InvalidArgumentError, "'t'.*NUL"),
        (Array("t", "int8", attrs={"": 1}), errors.InvalidArgumentError, "name is empty"),
        (Array("t", "int8", attrs={"a": np.zeros(1 << 17)}), errors.TooLargeError, "1 MiB"),
        (Array("t", "int8", 8193, shared=True), errors.TooLargeError, "8 KiB"),
    ],
)
def test_a_declaration_past_the_limits_is_refused(
    client: sluice.Client, stream: str, array: Array, error: type[Exception], message: str
) -> None:
    with pytest.raises(error, match=message):
        client.declare(stream, 0, declare(array))


def test_ranks_that_differ_in_an_attribute_are_told_which(
    client: sluice.Client, stream: str
) -> None:
    client.declare(stream, 0, declare(attrs={"run": 1, "host": "a"}))
    with pytest.raises(errors.ConflictError, match="attribute 'host'"):
        client.declare(stream, 0, declare(attrs={"run": 1, "host": "b"}))


@pytest.mark.parametrize("tile", [1, 100_000])
def test_ranks_put_a_shared_array_alike_or_not_at_all(
    client: sluice.Client, stream: str, tile: int
) -> None:
    arrays = [Array("time", "float64", shared=True), Array("z", "float64", (6, 8), shared=True)]
    declaration = declare(*arrays, Array("t", "float64", 3 * tile), participants=3)
    writers = [client.writer(stream, rank) for rank in range(3)]
    reader = client.reader(stream, "analysis")

    def put(rank: int, step: int, time: float, z: Any = FIELD) -> None:
        own = Piece("t", np.full(tile, float(rank)), [rank * tile])
        writers[rank].put(step, [Piece("time", time), own, Piece("z", z)], declaration)

    for number in range(3):  # A small put takes another path once its boxes are known.
        put(2, number, number + 0.5)
        with pytest.raises(errors.ConflictError, match="rank 0 puts the shared array 'time'"):
            put(0, number, -1.0)
        with pytest.raises(errors.InvalidArgumentError, match="whole"):
            put(0, number, number + 0.5, FIELD[:3])
        put(0, number, number + 0.5, np.asfortranarray(FIELD))
        writers[1].put(number, {"t": np.ones(tile)}, start=[tile])
        with reader.next() as step:
            assert step["time"][()] == number + 0.5
            assert step["z"].holes() == []
            assert_array_equal(step["z"][4:1:-1, 3:], FIELD[4:1:-1, 3:])
            assert_array_equal(step.read()["t"], np.repeat([0, 1, 2], tile))
            step.release()
        put(2, number, number + 0.5)
        with pytest.raises(errors.ConflictError):
            put(2, number, -1.0)


def test_a_shared_array_that_nobody_put_is_a_hole(client: sluice.Client, stream: str) -> None:
    arrays = [Array(name, "int64", 2, shared=True) for name in ("put", "bare")]
    declaration = declare(*arrays, Array("filled", "int64", 2, fill=-1, shared=True))
    writer = client.writer(stream)
    writer.start_put(0, {"put": np.arange(2)}, declaration, seal=False)
    writer.put(0, {})
    with pytest.raises(errors.ConflictError, match="after it has sealed"):
        writer.put(0, {"bare": np.arange(2)})
    step = client.reader(stream, "analysis").next()
    assert (list(step["put"][:]), list(step["filled"][:])) == ([0, 1], [-1, -1])
    assert step["bare"].holes() == [(slice(0, 2),)]
    with pytest.raises(errors.HoleError):
        step["bare"][0]


@pytest.mark.parametrize("lazy", [False, True])
def test_a_step_is_a_cf_dataset(client: sluice.Client, stream: str, lazy: bool) -> None:
    packing = {"scale_factor": 0.5, "add_offset": 100.0, "coordinates": "time lon"}
    declaration = declare(
        Array("time", "float64", units="days since 2000-01-01", shared=True),
        Array("y", "float64", 6, dims="y"),
        Array("lon", "float64", (6, 8), dims=("y", "x")),
        Array("other", "float64", units="seconds"),
        Array("t", "int16", (6, 8), dims=("y", "x"), fill=-1, attrs=packing),
        attrs={"title": "bay"},
    )
    values: dict[str, Any] = {"time": 1.5, "y": np.arange(6.0) * 10, "lon": FIELD, "other": 3.0}
    with client.writer(stream) as writer:
        writer.put(0, values | {"t": FIELD[:4].astype(np.int16)}, declaration)
    step = client.reader(stream, "analysis").next()

    dataset = step.to_xarray("t", isel={"y": slice(1, None, 2), "x": 3}, lazy=lazy)
    assert (set(dataset.coords), set(dataset.data_vars)) == ({"time", "y", "lon"}, {"t"})
    assert dataset.attrs == {"step": 0, "title": "bay"}
    assert dataset.time == np.datetime64("2000-01-02T12")
    assert_array_equal(dataset.t, [105.5, 113.5, np.nan])
    assert dataset.t.sel(y=30).lon == 27
    plain = step.to_xarray(lazy=lazy, decode_times=False)
    assert (plain.time, plain.other) == (1.5, 3)
    assert_array_equal(plain.t.isel(y=[3, 0], x=[7, 1]), [[115.5, 112.5], [103.5, 100.5]])


def test_a_lazy_dataset_reads_only_what_is_used(client: sluice.Client, stream: str) -> None:
    with client.writer(stream) as writer:
        writer.put(
            0, {"t": FIELD}, declare(Array("t", "float64", (1 << 30, 8)), expected_bytes=999)
        )
    with client.reader(stream, "analysis").next() as step:
        dataset = step.to_xarray(lazy=True)
        assert_array_equal(dataset.t[2:6], FIELD[2:])
        step.release()
    with pytest.raises(errors.InvalidArgumentError, match="closed"):
        dataset.t[0].load()


def test_a_loop_releases_no_step_that_was_only_wrapped(client: sluice.Client, stream: str) -> None:
    hand_over(client, stream, {"t": FIELD})
    steps = iter(client.reader(stream, "analysis"))
    step = next(steps)
    dask.array.from_array(step["t"], chunks=2)
    step.to_xarray(lazy=True).chunk()
    with pytest.raises(errors.InvalidArgumentError, match="is not released"):
        next(steps)
    assert held_steps(client, stream) == [0]


def test_dask_workers_in_other_processes_read_a_step(
    client: sluice.Client, stream: str, tmp_path: Path
) -> None:
    step = hand_over(client, stream, {"t": FIELD})
    chunked = dask.array.from_array(step["t"], chunks=(2, 5))
    assert_array_equal(chunked[[5, 0, 1], ::-3].compute(), FIELD[[5, 0, 1], ::-3])
    options = {"host": "127.0.0.1", "dashboard_address": "127.0.0.1:0", "local_directory": tmp_path}
    with distributed.LocalCluster(n_workers=2, **options) as pool, distributed.Client(pool):
        assert_array_equal(chunked.sum(axis=0).compute(), FIELD.sum(axis=0))
        assert step.to_xarray(lazy=True).chunk(3).t.max().compute() == 47
    assert held_steps(client, stream) == [0]


def test_a_pickled_variable_never_reads_another_attempt(client: sluice.Client, stream: str) -> None:
    old = hand_over(client, stream, {"t": FIELD})["t"]
    pickled = pickle.dumps(old)
    client.rewind(stream, 0)
    with client.writer(stream) as writer:
        writer.put(0, {"t": -FIELD}, declare(Array("t", "float64", FIELD.shape)))
    unpickled = pickle.loads(pickled)
    with pytest.raises(errors.AlreadyFreedError, match="replaced"):
        unpickled.read()
    new = client.observer(stream).latest()["t"]
    assert dask.array.from_array(new).name != dask.array.from_array(old).name


def test_a_variable_cannot_be_had_without_a_copy(client: sluice.Client, stream: str) -> None:
    variable = hand_over(client, stream, {"t": FIELD})["t"]
    with pytest.raises(ValueError, match="makes a copy"):
        variable.__array__(copy=False)
    assert_array_equal(variable.__array__(np.int8, copy=True), FIELD)
