"""Scattered points, as arrays of indices name them, in terms of slices and index lists."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ._lists import IndexList

Indices: TypeAlias = NDArray[np.int64]


def is_indices(term: object) -> bool:
    """Whether NumPy would take this for an array of indices."""
    if not isinstance(term, list | np.ndarray):
        return False
    given = np.asarray(term)
    return given.ndim > 0 and (given.size == 0 or given.dtype.kind in "iu")


def from_zero(term: Any, axis: int, shape: tuple[int, ...]) -> Indices:
    """Checks indices, of which the negative ones count from the end."""
    given, length = np.asarray(term), shape[axis]
    if given.size > 0 and not -length <= int(given.min()) <= int(given.max()) < length:
        raise IndexError(f"an index is out of bounds for axis {axis} of shape {shape}")
    return np.asarray(given.astype(np.int64) % max(length, 1))


class Points:
    """What arrays that are broadcast together pick, in every combination with some ranges.

    There is a term for each of the array's axes. In the result, the arrays' axes come after `ahead`
    of the ranges'.
    """

    shape: tuple[int, ...]
    index: tuple[slice | IndexList, ...]
    """Reads each of the points once, and nothing else."""

    def __init__(
        self, terms: Sequence[Indices | range], ahead: int, lengths: tuple[int, ...]
    ) -> None:
        grids = _open_grid(terms, ahead)
        self.shape = np.broadcast_shapes(*(grid.shape for grid in grids))
        if 0 in self.shape:
            grids = [np.empty(self.shape, np.int64) for _ in grids]
        grids = [_without_repeats(grid) for grid in grids]
        varying = np.array([grid.shape for grid in grids]) > 1
        tied = np.flatnonzero(varying[:, varying.sum(axis=0) > 1].any(axis=1))
        spans = [1] * len(grids)
        if tied.size > 0:
            joint = slice(int(tied[0]), int(tied[-1]) + 1)
            grids[joint] = [np.asarray(np.ravel_multi_index(tuple(grids[joint]), lengths[joint]))]
            spans[joint] = [joint.stop - joint.start]
        once = [np.unique(grid, return_inverse=True) for grid in grids]
        self.index = tuple(_term(each[0], span) for each, span in zip(once, spans, strict=True))
        self._places = tuple(
            each[1].reshape(grid.shape) for each, grid in zip(once, grids, strict=True)
        )

    def arrange(self, values: NDArray[Any]) -> NDArray[Any]:
        """Takes what `index` has read."""
        picked: NDArray[Any] = np.asarray(values[self._places])
        return picked if picked.shape == self.shape else np.broadcast_to(picked, self.shape).copy()


def _open_grid(terms: Sequence[Indices | range], ahead: int) -> list[Indices]:
    """Gives each term all the axes of the result."""
    joint = max((term.ndim for term in terms if not isinstance(term, range)), default=0)
    ranges = sum(isinstance(term, range) for term in terms)
    places = iter([*range(ahead), *range(ahead + joint, ranges + joint)])
    grids = []
    for term in terms:
        shape = [1] * (ranges + joint)
        if isinstance(term, range):
            shape[next(places)] = len(term)
            grids.append(np.arange(term.start, term.stop, term.step, np.int64).reshape(shape))
        else:
            shape[ahead + joint - term.ndim : ahead + joint] = term.shape
            grids.append(term.reshape(shape))
    return grids


def _without_repeats(grid: Indices) -> Indices:
    """Undoes any broadcasting."""
    for axis, length in enumerate(grid.shape):
        if length > 1 and (grid == (first := grid.take([0], axis))).all():
            grid = first
    return grid


def _term(ascending: Indices, axes: int) -> slice | IndexList:
    gaps = np.unique(np.diff(ascending))
    if axes > 1 or gaps.size > 1 or ascending.size == 0:
        return IndexList(ascending, axes=axes)
    return slice(int(ascending[0]), int(ascending[-1]) + 1, int(math.prod(gaps)))
