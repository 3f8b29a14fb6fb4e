"""What is missing never passes for a value, and a value never for missing."""

from typing import Any

import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal

from sluice import Array, Client, Declaration, IndexList, Piece, Step
from sluice.errors import InvalidArgumentError

INTEGERS = ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8"]
FILLS = [
    *[(dtype, np.iinfo(dtype).max) for dtype in INTEGERS],
    *[(dtype, np.iinfo(dtype).min) for dtype in INTEGERS],
    *[
        (dtype, fill)
        for dtype in ["f4", "f8", "c8", "c16"]
        for fill in [1e20, -999, 9.96921e36, np.nan, -np.inf, 0.0, -0.0]
    ],
    ("c8", 1e20 - 3j),
]


def step_of(client: Client, stream: str, array: Array, *pieces: Piece) -> Step:
    with client.writer(stream) as writer:
        writer.put(0, pieces, Declaration([array], consumers={"analysis": 1}))
    return client.reader(stream, "analysis").next()


@pytest.mark.parametrize(("dtype", "fill"), FILLS)
def test_holes_stay_out_of_a_mean(client: Client, stream: str, dtype: str, fill: Any) -> None:
    array = Array("t", dtype, 4, dims="x", fill=fill)
    with step_of(client, stream, array, Piece("t", np.array([4, 5, 6], dtype))) as step:
        assert_array_equal(step.to_xarray()["t"].isnull(), [False, False, False, True])
        assert step.to_xarray()["t"].mean() == 5
        assert step.to_xarray(isel={"x": 3})["t"].isnull()
        assert step.to_xarray(isel={"x": 0})["t"] == 4
        step.release()


def test_land_that_the_model_wrote_is_masked_too(client: Client, stream: str) -> None:
    array = Array("t", "f4", 3, fill=1e20)
    with step_of(client, stream, array, Piece("t", np.array([5, 1e20], "f4"))) as step:
        assert_array_equal(step.to_xarray()["t"], [5, np.nan, np.nan])
        step.release()


def test_zeros_that_were_put_are_values(client: Client, stream: str) -> None:
    array = Array("rain", "f4", (3, 4), dims=("y", "x"), fill=0)
    expected = xarray.DataArray(np.full((3, 4), np.nan), dims=("y", "x"))
    expected[1:, :2] = rain = np.array([[0, 2], [4, 0]], "f4")
    selections: list[dict[str, int | slice]] = [{}, {"y": -1}, {"x": slice(None, None, -2)}]
    with step_of(client, stream, array, Piece("rain", rain, (1, 0))) as step:
        for isel in selections:
            assert_array_equal(step.to_xarray(isel=isel)["rain"], expected.isel(isel))
        step.release()


def test_large_integers_are_not_rounded(client: Client, stream: str) -> None:
    values = np.array([2**63 - 2, 2**53 + 1], "i8")
    array = Array("id", "i8", 3, fill=2**63 - 1)
    with step_of(client, stream, array, Piece("id", values)) as step:
        masked = step.to_xarray()["id"].values
        step.release()
    assert_array_equal(masked[:2].astype("i8"), values)
    assert np.isnan(masked[2])


@pytest.mark.parametrize("fill", [1e40, 1e-50, np.complex64(1j)])
def test_a_fill_value_that_would_change_is_refused(fill: Any) -> None:
    with pytest.raises(InvalidArgumentError, match="cannot hold"):
        Array("t", "f4", 3, fill=fill)


def test_a_variable_compares_by_its_values(client: Client, stream: str) -> None:
    with step_of(client, stream, Array("flag", "i4"), Piece("flag", np.int32(0))) as step:
        assert (bool(step["flag"]), step["flag"] == 0, step["flag"] != 0) == (False, True, False)
        step.release()


def test_a_data_array_with_its_axes_swapped_is_refused(client: Client, stream: str) -> None:
    array = Array("t", "f8", (2, 2), dims=("y", "x"))
    swapped = xarray.DataArray(np.eye(2), dims=("x", "y"))
    with pytest.raises(InvalidArgumentError, match="transpose"):
        step_of(client, stream, array, Piece("t", swapped))


def test_scattered_holes_among_zeros_are_found_in_any_selection(
    client: Client, stream: str
) -> None:
    random = np.random.default_rng(1)
    shape = (3, 9, 11)
    wet = random.random(shape[1:]) < 0.6
    cells = IndexList(np.flatnonzero(wet), axes=2)
    array = Array("rain", "f4", shape, dims=("t", "y", "x"), fill=0)
    expected = xarray.DataArray(np.full(shape, np.nan), dims=array.dims)
    expected[:2] = np.where(wet, 0, np.nan)
    levels = [Piece("rain", np.zeros((1, len(cells)), "f4"), (t, cells)) for t in (0, 1)]
    with step_of(client, stream, array, *levels) as step:
        for _ in range(50):
            isel: dict[str, Any] = {}
            for dim, length in zip(array.dims, shape, strict=True):
                first, last = (int(end) for end in random.integers(length, size=2))
                isel[dim] = [first, slice(first, last, 2), slice(first, None, -1)][last % 3]
            assert_array_equal(step.to_xarray(isel=isel)["rain"], expected.isel(isel))
        picked = [7, 2, 2, 10]
        got = step.to_xarray(isel={"x": IndexList(picked)})["rain"]
        assert_array_equal(got, expected.isel(x=picked))
        step.release()
