"""Puts and reads against index lists."""

import pickle
from typing import Any

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import sluice
from sluice import IndexList, Piece, errors
from support import MIB, declaration_of, declare, hand_over, peak_growth

VALUES = np.arange(3 * 40 * 5, dtype=np.float32).reshape(3, 40, 5)


@pytest.fixture(params=["lists", "boxes"])
def step(request: pytest.FixtureRequest, client: sluice.Client, stream: str) -> sluice.Step:
    if request.param == "boxes":
        return hand_over(client, stream, {"t": VALUES})
    layout = declaration_of({"t": VALUES}, participants=4)
    for rank, own in enumerate(np.split(np.random.default_rng(1).permutation(40), 4)):
        with client.writer(stream, rank) as writer:
            writer.put(0, {"t": VALUES[:, own]}, layout, start=(0, IndexList(own), 0))
    return client.reader(stream, "analysis").next()


def test_an_index_list_takes_the_place_of_a_slice(step: sluice.Step) -> None:
    t, picked = step["t"], [31, 2, 2, 17]
    assert_array_equal(t, VALUES)
    assert_array_equal(t[::2, 39:3:-5], VALUES[::2, 39:3:-5])
    assert_array_equal(t[:, IndexList(picked)], VALUES[:, picked])
    assert_array_equal(t[1, IndexList(picked), ::-1], VALUES[1][picked, ::-1])
    assert_array_equal(t[0, :, IndexList([4, 0])], VALUES[0][:, [4, 0]])
    assert_array_equal(t[..., IndexList(picked, axes=2)], VALUES.reshape(3, -1)[:, picked])
    assert_array_equal(t[IndexList([599, 0], axes=3)], [599, 0])
    assert_array_equal(t[::2, IndexList(picked), ::-3], VALUES[::2, picked, ::-3])
    assert t[:, IndexList([])].shape == (3, 0, 5)
    assert t[3:, IndexList(picked, axes=2)].shape == (0, 4)


def test_skipped_entries_leave_the_callers_memory_alone(step: sluice.Step) -> None:
    cells, out = IndexList([7, -1, 3]), np.full((1, 3, 1), -5, np.float32)
    step.read_into([Piece("t", out, (0, cells, 0))])
    assert_array_equal(out.ravel(), [35, -5, 15])
    assert_array_equal(
        step["t"].read(np.s_[0, cells, ::4], out=np.full((3, 2), -5, np.float32)),
        [[35, 39], [-5, -5], [15, 19]],
    )
    with pytest.raises(errors.InvalidArgumentError, match="pass `out`"):
        step["t"][0, cells]


def test_a_section_goes_to_xarray_with_its_holes_masked(client: sluice.Client, stream: str) -> None:
    layout = declare(sluice.Array("h", np.float64, 5, fill=0, dims="cell"))
    with client.writer(stream) as writer:
        writer.put(0, {"h": np.array([0.0, 7.0])}, layout, start=IndexList([4, 1]))
    dataset = (
        client.reader(stream, "analysis").next().to_xarray(isel={"cell": IndexList([1, 2, 4])})
    )
    assert dataset["h"].dims == ("cell",)
    assert_array_equal(dataset["h"], [7, np.nan, 0])


def test_a_section_comes_with_its_shared_coordinates(client: sluice.Client, stream: str) -> None:
    depth, h = np.arange(10.0).reshape(5, 2), np.arange(5.0)
    layout = declare(
        sluice.Array("depth", "f8", (5, 2), dims=("cell", "side"), shared=True),
        sluice.Array("unset", "i2", 5, dims="cell", fill=9, shared=True),
        sluice.Array("h", "f8", 5, dims="cell", attrs={"coordinates": "depth"}),
    )
    with client.writer(stream) as writer:
        writer.put(0, {"depth": np.asfortranarray(depth), "h": h}, layout)
    step, picked = client.reader(stream, "analysis").next(), [4, 1, 4]
    section = step.to_xarray("h", isel={"cell": IndexList(picked)})
    assert_array_equal(section["depth"], depth[picked])
    assert_array_equal(step["depth"][IndexList([9, 0, 3], axes=2)], [9, 0, 3])
    assert_array_equal(step["depth"][picked, ::-1], depth[picked, ::-1])
    out = np.zeros(4, "i2")
    assert_array_equal(step["unset"].read(IndexList([2, -1, 2, 0]), out=out), [9, 0, 9, 9])


def test_a_list_of_integers_reads_nothing_between_them(client: sluice.Client, stream: str) -> None:
    far = 1 << 40
    layout = declare(sluice.Array("sparse", "u1", (far + 1, 3)), expected_bytes=6)
    with client.writer(stream) as writer:
        rows = np.arange(6, dtype="u1").reshape(2, 3)
        writer.put(0, {"sparse": rows}, layout, start=(IndexList([0, far]), 0))
    sparse = client.reader(stream, "analysis").next()["sparse"]
    assert_array_equal(sparse[[-1, 0], ::2], [[3, 5], [0, 2]])


def test_a_put_makes_no_copy_of_its_array(one_thread_client: sluice.Client, stream: str) -> None:
    client = one_thread_client
    values = np.ones((65_536, 128))
    cells = IndexList(np.random.default_rng(2).permutation(len(values)))
    layout = declaration_of({"t": values})
    with client.writer(stream) as writer:
        growth = peak_growth(lambda: writer.put(0, {"t": values}, layout, start=(cells, 0)))
    client.reader(stream, "analysis").release(0)
    assert growth < 32 * MIB


def test_a_list_is_a_copy_and_can_be_sent_to_other_ranks() -> None:
    given = np.array([5, 3], np.uint16)
    cells = IndexList(given, axes=2)
    given[0] = 0
    sent = pickle.loads(pickle.dumps(cells))
    assert (sent.indices.tolist(), sent.axes, len(sent)) == ([5, 3], 2, 2)


@pytest.mark.parametrize(
    ("indices", "error", "message"),
    [
        ([1.5], TypeError, "not float64"),
        ([True, False], TypeError, "not bool"),
        ([[1], [2]], TypeError, r"shape \(2, 1\)"),
        ([3, -2], errors.InvalidArgumentError, "entry 1"),
        (np.array([2**64 - 1], np.uint64), errors.InvalidArgumentError, "too large"),
        (np.arange(2).view(np.ma.MaskedArray), errors.InvalidArgumentError, "mask"),
    ],
)
def test_wrong_indices_are_named(indices: Any, error: type[Exception], message: str) -> None:
    with pytest.raises(error, match=message):
        IndexList(indices)


def test_a_wrong_use_is_named(step: sluice.Step) -> None:
    cells = IndexList([1, 2])
    with pytest.raises(errors.InvalidArgumentError, match="two index lists"):
        step.read_into({"t": np.empty((2, 2, 1), step["t"].dtype)}, start=(cells, cells, 0))
    with pytest.raises(errors.InvalidArgumentError, match="has the index 40"):
        step["t"][0, IndexList([40])]
