"""Answers are NumPy's and xarray's, or a refusal."""

import itertools
from typing import Any

import dask.array
import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal

from sluice import Array, Client, Step, errors
from support import declare, hand_over


def step_of(client: Client, stream: str, *arrays: tuple[Array, Any], **options: Any) -> Step:
    declaration = declare(*(array for array, _ in arrays), **options)
    with client.writer(stream) as writer:
        writer.put(0, {array.name: values for array, values in arrays}, declaration)
    return client.reader(stream, "analysis").next()


@pytest.mark.parametrize("kind", [xarray.DataArray, lambda data, dims: xarray.Variable(dims, data)])
@pytest.mark.parametrize("dims", [("x", "y"), ("x", "other")])
def test_dataarray_put_transposed(
    client: Client, stream: str, kind: Any, dims: tuple[str, str]
) -> None:
    client.declare(stream, 0, declare(Array("t", "f8", (2, 2), dims=("y", "x"))))
    writer = client.writer(stream)
    with pytest.raises(errors.InvalidArgumentError, match="transpose"):
        writer.put(0, {"t": kind(np.eye(2), dims=dims)})
    with pytest.raises(errors.InvalidArgumentError, match="transpose"):
        writer.start_put(0, {"t": kind(np.eye(2), dims=dims)}).wait()
    writer.put(0, {"t": kind(np.eye(2), dims=("y", "x"))})


class NetcdfVariable:
    """Gives a masked array whether or not anything is masked."""

    def __init__(self, highest: float) -> None:
        self._values = np.ma.masked_greater([1.0, 99.0], highest)

    def __array__(self, *_: object, **__: object) -> Any:
        return self._values


def test_mask_ignored_in_put_and_read(client: Client, stream: str) -> None:
    declaration = declare(Array("v", "f8", 2))
    writer = client.writer(stream)
    chunked = dask.array.ma.masked_greater(dask.array.from_array(np.array([1.0, 99.0])), 50)
    for masked in chunked, NetcdfVariable(50):
        with pytest.raises(errors.InvalidArgumentError, match="mask"):
            writer.put(0, {"v": masked}, declaration)
    writer.put(0, {"v": NetcdfVariable(100)}, declaration)

    variable = client.reader(stream, "analysis").next()["v"]
    out: Any = np.ma.masked_array(np.zeros(2), [False, True])
    with pytest.raises(errors.InvalidArgumentError, match="mask"):
        variable.read(out=out)
    assert_array_equal(variable.read(out=out.data), [1, 99])


def test_lazy_reversed_stride_wrong_rows(client: Client, stream: str) -> None:
    field = np.arange(23.0 * 5).reshape(23, 5)
    step = step_of(client, stream, (Array("t", "f8", field.shape, dims=("y", "x")), field))
    lazy = step.to_xarray(lazy=True)["t"]
    for start, stop, stride in itertools.product([None, 20, 2], [None, 3, 21], [-1, -2, -7, 7]):
        rows = slice(start, stop, stride)
        if field[rows].size == 0:
            continue
        assert_array_equal(lazy[rows], field[rows])
        assert_array_equal(lazy[rows, 1], field[rows, 1])
        assert_array_equal(lazy[rows, [4, 0]], field[rows][:, [4, 0]])
        assert_array_equal(step.to_xarray(lazy=True, isel={"y": rows})["t"], field[rows])
    assert_array_equal(lazy[::7][::-1], field[::7][::-1])
    assert_array_equal(lazy[3, ::-3], field[3, ::-3])
    assert_array_equal(lazy[::-7].T, field[::-7].T)


@pytest.mark.parametrize("lazy", [False, True])
def test_isel_demotes_coordinate(client: Client, stream: str, lazy: bool) -> None:
    depth = Array("depth", "f8", 3, dims="depth"), np.array([5.0, 50, 500])
    temp = Array("temp", "f8", (3, 4), dims=("depth", "x")), np.ones((3, 4))
    step = step_of(client, stream, depth, temp)
    picked = step.to_xarray("temp", isel={"depth": 1}, lazy=lazy)
    assert picked.identical(step.to_xarray("temp").isel(depth=1))


@pytest.mark.parametrize("lazy", [False, True])
@pytest.mark.parametrize("fill", [0, -1])
def test_int_fill_misdecoded(client: Client, stream: str, lazy: bool, fill: int) -> None:
    times = np.datetime64("2026-01-01", "ms") + np.arange(1, 4)
    edges = np.stack([times, times + 1], axis=1)
    since = "milliseconds since 1970-01-01"
    time = Array("time", "i8", 4, dims="time", units=since, fill=fill, attrs={"bounds": "edges"})
    bounds = Array("edges", "i8", (4, 2), dims=("time", "side"), fill=fill)
    ice = Array("ice", "i1", 4, dims="time", fill=fill, attrs={"_Unsigned": "true"})
    cover = np.array([1, 200, 250], "u1").view("i1")
    step = step_of(
        client, stream, (time, times.view("i8")), (bounds, edges.view("i8")), (ice, cover)
    )
    dataset = step.to_xarray(lazy=lazy)
    assert_array_equal(dataset["time"][:3], times)
    assert_array_equal(dataset["edges"][:3], edges)
    assert np.isnat(dataset["time"][3])
    assert dataset["time"].attrs["bounds"] == "edges"
    assert_array_equal(dataset["ice"], [1, 200, 250, np.nan])


def test_zero_fill_eats_memory(client: Client, stream: str) -> None:
    cells = Array("a", "f4", 1 << 50, dims="cell", fill=0), np.arange(3, dtype="f4")
    step = step_of(client, stream, cells, expected_bytes=12)
    assert_array_equal(step.to_xarray(isel={"cell": slice(0, 4)})["a"], [0, 1, 2, np.nan])


def test_read_out_refuses_list(client: Client, stream: str) -> None:
    field = np.arange(12.0).reshape(3, 4)
    step = hand_over(client, stream, {"a": field, "time": np.array(5.0)})
    index = (slice(None), [0, -1])
    assert_array_equal(step["a"].read(index, out=np.zeros((3, 2))), field[index])
    assert_array_equal(step.read({"a": index})["a"], field[index])
    assert_array_equal(list(step["a"]), field)
    with pytest.raises(TypeError):
        list(step["time"])
