"""An index picks what NumPy would pick."""

import random
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from sluice import Client, Step, errors
from support import MIB, hand_over, peak_growth

VALUES = np.arange(5 * 7 * 11, dtype=np.int32).reshape(5, 7, 11)


@pytest.fixture
def step(client: Client, stream: str) -> Iterator[Step]:
    with hand_over(client, stream, {"t": VALUES, "row": VALUES[0, 0]}) as opened:
        yield opened
        opened.release()


def random_index(draw: random.Random) -> tuple[Any, ...]:
    def term(length: int) -> int | slice:
        if draw.random() < 0.3:
            return draw.randrange(-length, length)
        start, stop = (draw.choice([None, draw.randint(-length - 2, length + 2)]) for _ in "ab")
        return slice(start, stop, draw.choice([None, None, -1, 2, -2, 3, 20]))

    terms: list[Any] = [term(length) for length in VALUES.shape]
    first, last = sorted(draw.choices(range(len(terms) + 1), k=2))
    terms[first:last] = [] if last == len(terms) else [...]
    if draw.random() < 0.2:
        terms.insert(draw.randint(0, len(terms)), None)
    return tuple(terms)


@pytest.mark.parametrize("seed", [8 << 20, 200])
def test_random_indices_agree_with_numpy(step: Step, seed: int) -> None:
    draw = random.Random(seed)
    for index in (random_index(draw) for _ in range(500)):
        assert_array_equal(step["t"][index], VALUES[index], strict=True, err_msg=str(index))


def test_an_element_is_a_scalar(step: Step) -> None:
    element = step["t"][np.int64(-1), 0, 3]
    assert type(element) is np.int32
    assert element == VALUES[-1, 0, 3]


def test_a_selection_fills_a_view_in_place(step: Step) -> None:
    out = np.zeros((8, 7), np.int32)
    view = out[1:-1].T
    assert step["t"].read(np.s_[2, ::-1, ::2], out=view) is view
    assert_array_equal(view, VALUES[2, ::-1, ::2])
    assert not out[[0, -1]].any()


def test_several_selections_are_read_together(step: Step) -> None:
    values = step.read({"t": np.s_[..., 1::4], "row": np.s_[-3:]})
    assert_array_equal(values["t"], VALUES[..., 1::4])
    assert_array_equal(values["row"], VALUES[0, 0, -3:])
    assert list(step.read("row")) == ["row"]


def test_a_sparse_selection_needs_little_memory(client: Client, stream: str) -> None:
    values = np.arange(8 * MIB).reshape(2048, -1)
    out = np.empty_like(values[::8, ::8])
    with hand_over(client, stream, {"t": values}) as step:
        assert peak_growth(lambda: step["t"].read(np.s_[::8, ::8], out=out)) < values.nbytes / 2
        step.release()
    assert_array_equal(out, values[::8, ::8])


@pytest.mark.parametrize(
    ("index", "message"),
    [
        (5, "index 5 is out of bounds for axis 0"),
        ((0, -8), "index -8 is out of bounds for axis 1"),
        ((0, 0, 0, 0), "4 indices for array 't'"),
        ((..., 0, ...), "single ellipsis"),
        (1.0, "not float"),
        (True, "not bool"),
        ([0.5, 1], "not list"),
        ([0, 5], "out of bounds for axis 0"),
        (VALUES > 3, "not ndarray"),
    ],
)
def test_a_wrong_index_is_named(step: Step, index: Any, message: str) -> None:
    with pytest.raises(IndexError, match=message):
        step["t"][index]


@pytest.mark.parametrize("index", [[3, 0, -1, 3], [], np.s_[::-2, np.array([6, 2], np.uint8), 1:]])
def test_one_list_among_slices_picks_as_numpy_does(step: Step, index: Any) -> None:
    np.testing.assert_array_equal(step["t"][index], VALUES[index], strict=True)


@pytest.mark.parametrize("out", [np.empty(10, np.int32), np.empty(11, np.float32)])
def test_out_must_match_the_selection(step: Step, out: Any) -> None:
    with pytest.raises(errors.InvalidArgumentError, match=r"int32 of shape \(11,\)"):
        step["t"].read((0, 0), out=out)
