"""NumPy's basic indexing and index lists, in terms of the pieces that the service reads."""

from __future__ import annotations

import math
import operator
from collections.abc import Callable, Iterable
from types import EllipsisType
from typing import Any, SupportsIndex, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ._lists import IndexList
from ._model import Array, Piece
from .errors import HoleError, InvalidArgumentError

_Term: TypeAlias = SupportsIndex | slice | list[int] | IndexList | EllipsisType | None
Index: TypeAlias = _Term | tuple[_Term, ...]
Getter: TypeAlias = Callable[[list[Piece]], None]

SCRATCH_BYTES = 8 << 20


class Selection:
    """The elements that an index picks from an array, and the memory that is to receive them."""

    def __init__(self, array: Array, index: Index, out: NDArray[Any] | None = None) -> None:
        self._name = array.name
        self._ranges: list[range] = []  # Ascending, one for each of the piece's axes.
        self._lists: dict[int, IndexList] = {}  # By axis of the piece.
        axis = 0  # Of the array.
        shape: list[int] = []
        view: list[Any] = []  # The index that gives `out` the axes and direction of the ranges.
        for term in _expand(_with_index_list(index, array.shape), array):
            if term is None:
                shape.append(1)
                view.append(0)
                continue
            if isinstance(term, IndexList):
                self._lists[len(self._ranges)] = term
            picked = range(len(term)) if isinstance(term, IndexList) else _pick(term, array, axis)
            axis += _axes_of(term)
            if isinstance(picked, int):
                self._ranges.append(range(picked, picked + 1))
                view.append(None)
            else:
                direction = slice(None, None, 1 if picked.step > 0 else -1)
                self._ranges.append(picked[direction])
                shape.append(len(picked))
                view.append(direction)
        self._skips = any(each._skips for each in self._lists.values())
        if out is None and self._skips:
            raise InvalidArgumentError(
                f"array '{array.name}': the index list skips entries (-1), which would be left "
                "unset; pass `out`"
            )
        if out is None:
            out = np.empty(shape, array.dtype)
        elif out.shape != tuple(shape) or (out.dtype != array.dtype and not array.convertible):
            raise InvalidArgumentError(
                f"array '{array.name}': the selection is {array.dtype} of shape {tuple(shape)}, "
                f"but `out` is {out.dtype} of shape {out.shape}"
            )
        self.out = out
        self._view: NDArray[Any] = out[(*view, ...)]

    def as_piece(self) -> Piece | None:
        """The one box that reads the selection in place, unless it skips elements."""
        if self._view.size == 0:
            return Piece(self._name, self._view, self._start([0] * len(self._ranges)))
        if self._view.shape == _extent(self._ranges):
            return Piece(self._name, self._view, self._start(axis.start for axis in self._ranges))
        return None

    def _start(self, numbers: Iterable[int]) -> list[int | IndexList]:
        return [self._lists.get(axis, number) for axis, number in enumerate(numbers)]

    def gather(self, get: Getter) -> None:
        """Reads a selection that skips elements, through a bounded scratch array."""
        self._gather(get, self._ranges, self._view)

    def _gather(self, get: Getter, ranges: list[range], out: NDArray[Any]) -> None:
        """Reads the enclosing box and picks from it, or halves a selection whose box won't do."""
        start, extent = self._start(axis.start for axis in ranges), _extent(ranges)
        if extent == out.shape:
            get([Piece(self._name, out, start)])
            return
        if math.prod(extent) * out.itemsize <= SCRATCH_BYTES:
            box = np.empty(extent, out.dtype)
            picked = tuple(slice(None, None, axis.step) for axis in ranges)
            if self._skips:
                box[picked] = out
            try:
                get([Piece(self._name, box, start)])
            except HoleError:
                del box  # The hole may lie between the selected elements.
            else:
                out[...] = box[picked]
                return
        cut = next(at for at, axis in enumerate(ranges) if len(axis) > 1 and at not in self._lists)
        middle = len(ranges[cut]) // 2
        for half in slice(middle), slice(middle, None):
            part = [*ranges[:cut], ranges[cut][half], *ranges[cut + 1 :]]
            self._gather(get, part, out[(slice(None),) * cut + (half,)])


def _with_index_list(index: Any, shape: tuple[int, ...]) -> Any:
    """Among slices, turns NumPy's one list of integers into an IndexList, and nothing else."""
    terms = index if isinstance(index, tuple) else (index,)
    others = [axis for axis, term in enumerate(terms) if not isinstance(term, slice)]
    if len(others) != 1 or len(terms) > len(shape):
        return index
    axis = others[0]
    if not isinstance(terms[axis], list | np.ndarray):
        return index
    picks = np.asarray(terms[axis])
    if picks.ndim != 1 or (picks.size > 0 and picks.dtype.kind not in "iu"):
        return index
    if picks.size > 0 and not -shape[axis] <= int(picks.min()) <= int(picks.max()) < shape[axis]:
        raise IndexError(f"an index is out of bounds for axis {axis} of shape {shape}")
    listed = IndexList(picks.astype(np.int64) % max(shape[axis], 1))
    return (*terms[:axis], listed, *terms[axis + 1 :])


def _axes_of(term: Any) -> int:
    return term.axes if isinstance(term, IndexList) else 1


def _expand(index: Index, array: Array) -> list[Any]:
    """Writes out the ellipsis, which is implied at the end, as full slices."""
    terms: list[Any] = list(index) if isinstance(index, tuple) else [index]
    ellipses = [at for at, term in enumerate(terms) if term is ...]
    if len(ellipses) > 1:
        raise IndexError("an index can only have a single ellipsis ('...')")
    given = sum(_axes_of(term) for term in terms if term is not None and term is not ...)
    if given > len(array.shape):
        raise IndexError(f"{given} indices for array '{array.name}' of shape {array.shape}")
    at = ellipses[0] if ellipses else len(terms)
    terms[at : at + 1] = [slice(None)] * (len(array.shape) - given)
    return terms


def _pick(term: Any, array: Array, axis: int) -> int | range:
    length = array.shape[axis]
    if isinstance(term, slice):
        return range(length)[term]
    if isinstance(term, bool | np.bool_) or not hasattr(term, "__index__") or np.ndim(term) > 0:
        raise IndexError(
            f"array '{array.name}' takes integers, slices, `...`, None and a sluice.IndexList as "
            f"indices, not {type(term).__name__}"
        )
    position = operator.index(term)
    if not -length <= position < length:
        raise IndexError(
            f"index {position} is out of bounds for axis {axis} of array '{array.name}' "
            f"of shape {array.shape}"
        )
    return position % length


def _extent(ranges: list[range]) -> tuple[int, ...]:
    return tuple(axis[-1] - axis[0] + 1 for axis in ranges)
