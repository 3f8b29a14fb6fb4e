"""NumPy's indexing and index lists, in terms of the pieces that the service reads."""

from __future__ import annotations

import math
import operator
from collections.abc import Iterator
from types import EllipsisType
from typing import Any, SupportsIndex, TypeAlias

import numpy as np
from numpy.typing import NDArray

from . import _native
from ._element_types import name_of
from ._lists import IndexList
from ._model import Array
from ._points import Indices, Points, from_zero, is_indices
from .errors import InvalidArgumentError

_Term: TypeAlias = (
    SupportsIndex | slice | list[Any] | NDArray[Any] | IndexList | EllipsisType | None
)
Index: TypeAlias = _Term | tuple[_Term, ...]


def select(array: Array, index: Index, out: NDArray[Any] | None = None) -> Selection:
    terms: list[Any] = list(index) if isinstance(index, tuple) else [index]
    others = [axis for axis, term in enumerate(terms) if not isinstance(term, slice)]
    if not any(is_indices(terms[axis]) for axis in others):
        return Selection(array, index, out)
    axis = others[0]
    if len(others) > 1 or np.ndim(terms[axis]) > 1 or len(terms) > len(array.shape):
        return _Scattered(array, terms, out)
    terms[axis] = IndexList(from_zero(terms[axis], axis, array.shape))
    return Selection(array, tuple(terms), out)


def box_of(array: Array, index: Index) -> tuple[list[int], list[int]]:
    """The start and the count of what an index picks, which must be a box."""
    start, count = [], []
    for axis, term in enumerate(term for term in _expand(index, array) if term is not None):
        listed = isinstance(term, IndexList) or is_indices(term)
        picked = range(0) if listed else _pick(term, array, axis)
        along = range(picked, picked + 1) if isinstance(picked, int) else picked
        if listed or abs(along.step) > 1:
            raise IndexError("statistics are of a box, so its index has no steps and no lists")
        start.append(min(along[0], along[-1]) if along else 0)
        count.append(len(along))
    return start, count


class Selection:
    """The elements that an index picks from an array, and the memory that is to receive them."""

    def __init__(self, array: Array, index: Index, out: NDArray[Any] | None = None) -> None:
        self._array = array
        self._ranges: list[range] = []  # Ascending, one for each of the piece's axes.
        self._lists: dict[int, IndexList] = {}  # By axis of the piece.
        axis = 0  # Of the array.
        shape: list[int] = []
        view: list[Any] = []  # The index that gives `out` the axes and direction of the ranges.
        for term in _expand(index, array):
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
        if out is None and any(each._skips for each in self._lists.values()):
            raise InvalidArgumentError(
                f"array '{array.name}': the index list skips entries (-1), which would be left "
                "unset; pass `out`"
            )
        self._out = _memory(array, tuple(shape), out)
        self._view: NDArray[Any] = self._out[(*view, ...)]

    def pieces(self) -> Iterator[_native.Target]:
        """They read it in place."""
        start = [self._lists.get(axis, along.start) for axis, along in enumerate(self._ranges)]
        every = [along.step if len(along) > 1 else 1 for along in self._ranges]
        if self._view.size == 0:
            start = [term if isinstance(term, IndexList) else 0 for term in start]
        return _with_one_list(self._array, self._view, start, every)

    def values(self) -> NDArray[Any]:
        """Once the pieces have been read."""
        return self._out


class _Scattered(Selection):
    """NumPy's advanced indexing, in which several arrays of indices name points together."""

    def __init__(self, array: Array, given: list[Any], out: NDArray[Any] | None) -> None:
        if any(isinstance(term, IndexList) for term in given):
            raise IndexError("a sluice.IndexList cannot be combined with an array of indices")
        terms: list[Indices | range] = []
        keeps: list[slice | None] = []  # The index that adds the new axes among the ranges'.
        ahead = None
        for term in _expand(tuple(given), array):
            axis = len(terms)
            if term is None:
                keeps.append(None)
                continue
            picked = term if is_indices(term) else _pick(term, array, axis)
            if isinstance(picked, range):
                keeps.append(slice(None))
            else:
                picked = from_zero(picked, axis, array.shape)
                ahead = len(keeps) if ahead is None else ahead
            terms.append(picked)
        joint = [
            at for at, term in enumerate(given) if not isinstance(term, slice | EllipsisType | None)
        ]
        before = keeps[:ahead] if joint[-1] - joint[0] < len(joint) else []
        self._points = Points(terms, before.count(slice(None)), array.shape)
        self._new_axes: Any = (*before, ..., *keeps[len(before) :])
        shape = np.broadcast_to(0, self._points.shape)[self._new_axes].shape
        self._result = _memory(array, shape, out)
        counts = [_count(term) for term in self._points.index]
        super().__init__(array, self._points.index, np.empty(counts, self._result.dtype))

    def values(self) -> NDArray[Any]:
        self._result[...] = self._points.arrange(self._out)[self._new_axes]
        return self._result


def _with_one_list(
    array: Array, view: NDArray[Any], start: list[int | IndexList], every: list[int]
) -> Iterator[_native.Target]:
    """A piece has only one, so all but the longest are taken entry by entry."""
    lists = [(axis, term) for axis, term in enumerate(start) if isinstance(term, IndexList)]
    if len(lists) < 2:
        yield array.name, view, start, every
        return
    axis, shortest = min(lists, key=lambda each: len(each[1]))
    lengths = array.shape[sum(map(_axes_of, start[:axis])) :][: shortest.axes]
    if shortest.indices.max(initial=-1) >= math.prod(lengths):
        raise IndexError(f"an index list is out of bounds for array '{array.name}'")
    points = np.transpose(np.unravel_index(shortest.indices.clip(0), lengths)).tolist()
    steps = [*every[:axis], *[1] * shortest.axes, *every[axis + 1 :]]
    for entry in np.flatnonzero(shortest.indices >= 0):
        place: Any = (*[slice(None)] * axis, entry, *[None] * shortest.axes)
        yield from _with_one_list(
            array, view[place], [*start[:axis], *points[entry], *start[axis + 1 :]], steps
        )


def _count(term: slice | IndexList) -> int:
    return len(term) if isinstance(term, IndexList) else len(range(term.stop)[term])


def _memory(array: Array, shape: tuple[int, ...], out: NDArray[Any] | None) -> NDArray[Any]:
    if out is None:
        return np.empty(shape, array.dtype)
    converts = array.convertible or array.element_type in ("float16", "bfloat16")
    if out.shape != shape or (out.dtype != array.dtype and not converts):
        raise InvalidArgumentError(
            f"array '{array.name}': the selection is {array.dtype} of shape {shape}, "
            f"but `out` is {name_of(out.dtype)} of shape {out.shape}"
        )
    return out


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
            f"array '{array.name}' takes integers, arrays of them, slices, `...`, None and a "
            f"sluice.IndexList as indices, not {type(term).__name__}"
        )
    position = operator.index(term)
    if not -length <= position < length:
        raise IndexError(
            f"index {position} is out of bounds for axis {axis} of array '{array.name}' "
            f"of shape {array.shape}"
        )
    return position % length
