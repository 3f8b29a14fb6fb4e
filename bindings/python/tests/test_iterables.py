"""Pieces and names come in lists, tuples or dicts, so that a repeated call has them all again."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
import pytest

from sluice import Array, Client, Piece, errors
from support import declare, hand_over, read_all


class Progress:
    """Like a progress bar, it is iterable and is no iterator."""

    def __init__(self, items: Iterable[Any]) -> None:
        self._items = iter(items)

    def __iter__(self) -> Iterator[Any]:
        yield from self._items


once = pytest.mark.parametrize("kind", [iter, Progress, lambda items: (item for item in items)])


@once
@pytest.mark.parametrize("method", ["put", "start_put"])
def test_wrapped_iterator_puts_nothing(
    client: Client, stream: str, kind: Callable[..., Any], method: str
) -> None:
    pieces = kind([Piece("n", np.array(7))])
    declaration = declare(Array("n", "i8", fill=0))
    with client.writer(stream) as writer:
        with pytest.raises(TypeError, match=r"write `pieces = list\(pieces\)`"):
            getattr(writer, method)(0, pieces, declaration)
        pieces = list(pieces)  # The refusal has drawn nothing from it.
        with pytest.raises(errors.RetryableError):
            writer.put(0, pieces, timeout=0)  # Nor has it declared the step.
        writer.put(0, pieces, declaration)
    assert read_all(client.reader(stream, "analysis")) == [7]


@once
def test_a_read_takes_no_iterator_of_pieces(
    client: Client, stream: str, kind: Callable[..., Any]
) -> None:
    step, target = hand_over(client, stream, {"n": np.array(7)}), np.array(0)
    pieces = kind([Piece("n", target)])
    with pytest.raises(TypeError, match=r"write `pieces = list\(pieces\)`"):
        step.read_into(pieces)
    step.read_into(tuple(pieces))
    assert target == 7


@once
@pytest.mark.parametrize("method", ["read", "to_xarray"])
def test_a_read_takes_no_iterator_of_names(
    client: Client, stream: str, kind: Callable[..., Any], method: str
) -> None:
    read, names = getattr(hand_over(client, stream, {"n": np.array(7)}), method), kind(["n"])
    with pytest.raises(TypeError, match=r"write `names = list\(names\)`"):
        read(names)
    assert read(list(names))["n"] == 7
