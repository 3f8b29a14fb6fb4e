"""Hands a step to xarray."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np
import xarray
from numpy.typing import NDArray

from ._lists import IndexList
from ._model import Array
from .errors import InvalidArgumentError

if TYPE_CHECKING:
    from ._step import Step, Variable

_Index = tuple[int | slice | IndexList, ...]

_ALL = slice(None)
_LARGEST_EXACT_DOUBLE = 2**53


def to_dataset(
    step: Step, arrays: Sequence[Array], isel: Mapping[str, int | slice | IndexList]
) -> xarray.Dataset:
    known = {dim for array in arrays for dim in _dims(array)}
    if unknown := isel.keys() - known:
        raise InvalidArgumentError(f"no dimensions {sorted(unknown)} among {sorted(known)}")
    if any(isinstance(term, IndexList) and term.axes != 1 for term in isel.values()):
        raise InvalidArgumentError("an index list in `isel` must stand for one dimension")
    indices = {array.name: tuple(isel.get(dim, _ALL) for dim in _dims(array)) for array in arrays}
    values = step.read(indices)
    variables = {  # Each is (dims, data, attrs, encoding).
        array.name: (
            [dim for dim in _dims(array) if isinstance(isel.get(dim, _ALL), slice | IndexList)],
            _masked(step[array.name], indices[array.name], values.pop(array.name)),
            {"units": array.units} if array.units else {},
            {"_FillValue": array.fill, "dtype": array.dtype} if array.fill else {},
        )
        for array in arrays
    }
    return xarray.Dataset(variables, attrs={"step": step.number})


def _dims(array: Array) -> tuple[str, ...]:
    return array.dims or tuple(f"{array.name}_dim_{axis}" for axis in range(len(array.shape)))


def _masked(variable: Variable, index: _Index, values: NDArray[Any]) -> NDArray[Any]:
    """Writes NaN for what is missing, since that is the only mark that xarray knows."""
    if variable.fill is None:
        return values
    missing = np.asarray(values == variable.fill)
    if variable.fill == 0 and missing.any():  # Zero is too often real data to be a mark.
        missing = _in_holes(variable, index)
    if values.dtype.kind in "iu":
        doubles = values.astype(np.float64)
        exact = np.all(missing | (np.abs(doubles) < _LARGEST_EXACT_DOUBLE))
        values = doubles if exact else values.astype(np.longdouble)
    values[missing] = np.nan
    return values


def _in_holes(variable: Variable, index: _Index) -> NDArray[np.bool_]:
    """Which of the elements that `index` selects nobody put."""
    picks = [
        term.indices if isinstance(term, IndexList) else np.arange(length)[term]
        for length, term in zip(variable.shape, index, strict=True)
    ]
    orders = [np.argsort(np.atleast_1d(pick)) for pick in picks]
    ascending = [np.atleast_1d(pick)[order] for pick, order in zip(picks, orders, strict=True)]
    mask = np.zeros([len(axis) for axis in ascending], bool)
    for hole in variable.holes():
        within = [
            order[slice(*np.searchsorted(axis, (span.start, span.stop)))]
            for order, axis, span in zip(orders, ascending, hole, strict=True)
        ]
        mask[np.ix_(*within)] = True
    return mask.reshape([len(pick) for pick in picks if np.ndim(pick)])
