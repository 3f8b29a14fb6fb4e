"""Marks what an array lacks in the way that xarray knows: with NaN, or NaT."""

from __future__ import annotations

import math
from collections.abc import Mapping
from typing import Any, TypeAlias

import numpy as np
import xarray
from numpy.typing import NDArray

from ._lists import IndexList
from ._model import Array, marks_in_reads
from ._variable import Variable

_Index = tuple[int | slice | IndexList, ...]
Coding: TypeAlias = dict[str, Any]
"""CF attributes that must be applied while the values are integers, which cannot hold NaN."""

_LARGEST_EXACT_DOUBLE = 2**53
_MOST_CROSSINGS = 2**18
_OF_NUMBERS = {"_Unsigned", "scale_factor", "add_offset", "missing_value", "_FillValue"}
_OF_TIMES = {"units", "calendar"}


def is_time(attrs: Mapping[str, Any]) -> bool:
    return "since" in str(attrs.get("units"))


def marks_as_read(array: Array) -> dict[str, Any]:
    """The attributes that mark missing data, as the numbers that its elements hold for them."""
    shown = {}
    for name in array.attrs.keys() & {"_FillValue", "missing_value"}:
        marks = marks_in_reads(array, name)
        kind = {"true": "u", "false": "i"}.get(str(array.attrs.get("_Unsigned")))
        if kind and marks.dtype.kind in "iu" and name != "_FillValue":  # xarray converts that one.
            marks = marks.view(f"{kind}{marks.itemsize}")
        if marks.size:
            shown[name] = marks if np.ndim(array.attrs[name]) else marks[0]
    return shown


def take_coding(array: Array, attrs: dict[str, Any], decode_times: bool) -> Coding:
    """Takes out of `attrs` those that xarray could not apply rightly to the masked values."""
    times = decode_times and is_time(attrs)
    if array.fill is None or array.dtype.kind not in "iu" or not (times or "_Unsigned" in attrs):
        return {}
    keys = _OF_NUMBERS | _OF_TIMES if times else _OF_NUMBERS
    return {key: attrs.pop(key) for key in sorted(keys & attrs.keys())}


def masked_type(variable: Variable, coding: Coding) -> np.dtype[Any]:
    """What `masked` gives for anything but times and integers that float64 would round."""
    decoded = _decoded(np.zeros(1, variable.dtype), coding).dtype
    return np.dtype(np.float64) if variable.fill is not None and decoded.kind in "biu" else decoded


def masked(variable: Variable, index: _Index, values: NDArray[Any], coding: Coding) -> NDArray[Any]:
    """Takes the values that `index` selects, and may change them."""
    if variable.fill is None:
        return values
    missing = np.asarray(values == variable.fill)
    # Zero and True are too often real data to be marks.
    if (variable.fill == 0 or variable.dtype == bool) and missing.any():
        missing = _in_holes(variable, index)
    if values.dtype.kind in "iu":  # As floats, the neighbours of a mark may pass for it.
        for marks in marks_as_read(variable._array).values():
            missing = np.asarray(missing | np.isin(values, np.ravel(marks).view(values.dtype)))
    if coding:
        values[missing] = 0 if missing.all() else values[~missing][0]  # One that is a valid time.
        values = _decoded(values, coding)
    if values.dtype.kind in "biu":
        doubles = values.astype(np.float64)
        exact = np.all(missing | (np.abs(doubles) < _LARGEST_EXACT_DOUBLE))
        values = doubles if exact else values.astype(np.longdouble)
    values[missing] = np.datetime64("NaT") if values.dtype.kind == "M" else np.nan
    return values


def _decoded(values: NDArray[Any], coding: Coding) -> NDArray[Any]:
    if not coding:
        return values
    if values.size == 0:  # xarray learns a type from the first value.
        return np.empty(values.shape, _decoded(np.zeros(1, values.dtype), coding).dtype)
    alone = xarray.Dataset({"values": ("all", values.ravel(), coding)})
    return np.array(xarray.decode_cf(alone, decode_timedelta=False)["values"]).reshape(values.shape)


def _in_holes(variable: Variable, index: _Index) -> NDArray[np.bool_]:
    """Which of the elements that `index` selects nobody put."""
    for axis, term in enumerate(index):
        if isinstance(term, IndexList) and term.axes > 1:
            points = np.unravel_index(term.indices, variable.shape[axis : axis + term.axes])
            return _points_in_holes(variable, index[:axis], np.array(points), index[axis + 1 :])
    picks = [_picked(term, length) for length, term in zip(variable.shape, index, strict=True)]
    if not picks:
        return np.array(bool(variable.holes()))
    axes = [np.unique(pick, return_inverse=True) for pick in picks]
    ascending = [indices for indices, _ in axes]
    start = [max(int(indices[0]), 0) for indices in ascending]  # A list may skip entries.
    count = [int(indices[-1]) + 1 - first for indices, first in zip(ascending, start, strict=True)]
    mask = _marked(ascending, variable._holes_within(start, count))
    for axis, (_, places) in enumerate(axes):
        mask = mask.take(places.ravel(), axis)
    return mask.reshape([len(pick) for pick in picks if np.ndim(pick)])


def _points_in_holes(
    variable: Variable, before: _Index, points: NDArray[np.int64], after: _Index
) -> NDArray[np.bool_]:
    """Takes them from the grid through all of them, or from several if that would be large."""
    lines = [np.unique(along, return_inverse=True) for along in points]
    if math.prod(len(indices) for indices, _ in lines) > _MOST_CROSSINGS:
        halves = np.array_split(points, 2, axis=1)
        masks = [_points_in_holes(variable, before, half, after) for half in halves]
        return np.concatenate(masks, len(before))
    grid = _in_holes(variable, (*before, *(IndexList(indices) for indices, _ in lines), *after))
    crossings: Any = (*[slice(None)] * len(before), *(places for _, places in lines))
    return np.asarray(grid[crossings])


def _marked(ascending: list[NDArray[np.int64]], boxes: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Which points of a grid lie in disjoint boxes, of which there may be millions.

    Each box marks its corners with 1 and -1, and sums along every axis then fill it with ones.
    """
    corners = np.empty((len(boxes), 0), np.int64)
    owners, signs = np.arange(len(boxes)), np.ones(len(boxes), np.int8)
    for axis, indices in enumerate(ascending):
        low = np.searchsorted(indices, boxes[owners, 0, axis])
        high = np.searchsorted(indices, boxes[owners, :, axis].sum(axis=1))
        begins = low < high
        ends = begins & (high < len(indices))
        corners = np.concatenate(
            [np.column_stack([corners, low])[begins], np.column_stack([corners, high])[ends]]
        )
        owners = np.concatenate([owners[begins], owners[ends]])
        signs = np.concatenate([signs[begins], -signs[ends]])
    marks = np.zeros([len(indices) for indices in ascending], np.int8)
    np.add.at(marks, tuple(corners.T), signs)
    for axis in range(marks.ndim):
        np.cumsum(marks, axis, np.int8, out=marks)
    return marks.view(np.bool_)


def _picked(term: int | slice | IndexList, length: int) -> NDArray[np.int64]:
    """Its size is that of the selection, however long the axis."""
    if isinstance(term, IndexList):
        return term.indices
    if isinstance(term, slice):
        return np.arange(*term.indices(length))
    return np.array(range(length)[term])
