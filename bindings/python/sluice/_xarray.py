"""Hands a step to xarray."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from ._lists import IndexList
from ._model import Array
from .errors import InvalidArgumentError

if TYPE_CHECKING:
    from ._step import Step, Variable

_Index = tuple[int | slice | IndexList, ...]

_ALL = slice(None)
_LARGEST_EXACT_DOUBLE = 2**53


def to_dataset(
    step: Step,
    arrays: Sequence[Array],
    isel: Mapping[str, int | slice | IndexList],
    lazy: bool,
    decode_times: bool,
) -> xarray.Dataset:
    arrays = _with_coordinates(step, arrays)
    known = {dim for array in arrays for dim in _dims(array)}
    if unknown := isel.keys() - known:
        raise InvalidArgumentError(f"no dimensions {sorted(unknown)} among {sorted(known)}")
    if any(isinstance(term, IndexList) and term.axes != 1 for term in isel.values()):
        raise InvalidArgumentError("an index list in `isel` must stand for one dimension")
    if lazy and any(isinstance(term, IndexList) for term in isel.values()):
        raise InvalidArgumentError("an index list in `isel` is read at once: leave `lazy` out")
    indices = {array.name: tuple(isel.get(dim, _ALL) for dim in _dims(array)) for array in arrays}
    was_read = step._was_read
    values = {} if lazy else step.read(indices)
    variables = {}
    for array in arrays:
        variable, index = step[array.name], indices[array.name]
        data: Any
        if lazy:
            data = indexing.LazilyIndexedArray(_LazyArray(variable), indexing.BasicIndexer(index))
        else:
            data = _masked(variable, index, values.pop(array.name))
        dims = [dim for dim in _dims(array) if isinstance(isel.get(dim, _ALL), slice | IndexList)]
        attrs = ({"units": array.units} if array.units else {}) | dict(array.attrs)
        marked = array.fill and "_FillValue" not in attrs
        encoding = {"_FillValue": array.fill, "dtype": array.dtype} if marked else {}
        variables[array.name] = xarray.Variable(dims, data, attrs, encoding)
    dataset: xarray.Dataset = xarray.decode_cf(
        xarray.Dataset(variables, attrs={"step": step.number} | dict(step.attrs)),
        decode_times=decode_times,
        decode_timedelta=False,
    )
    if not lazy:
        return dataset.load()
    step._was_read = was_read  # Reading the coordinates is no reason for a loop to release it.
    return dataset


class _LazyArray(BackendArray):
    """Reads the part of a variable that xarray asks for."""

    def __init__(self, variable: Variable) -> None:
        self._variable = variable
        self.shape = variable.shape
        as_floats = variable.fill is not None and variable.dtype.kind in "iu"
        self.dtype = np.dtype(np.float64) if as_floats else variable.dtype

    def __reduce__(self) -> tuple[Callable[..., _LazyArray], tuple[Any, ...]]:
        """Dask also pickles this merely to name it, so it does not count as reading the step."""
        return _unpickled, self._variable._recipe()

    def __getitem__(self, key: Any) -> Any:
        support = indexing.IndexingSupport.BASIC
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read)

    def _read(self, index: Any) -> NDArray[Any]:
        shape = np.broadcast_to(0, self.shape)[index].shape
        if 0 in shape:  # Dask asks for that to learn the type, which is no reading of the step.
            return np.empty(shape, self.dtype)
        values = _masked(self._variable, index, self._variable.read(index))
        if values.dtype != self.dtype:
            raise InvalidArgumentError(
                f"array '{self._variable.name}' has integers that float64 would round: "
                "read it without `lazy`"
            )
        return values


def _unpickled(make: Callable[..., Variable], arguments: tuple[Any, ...]) -> _LazyArray:
    return _LazyArray(make(*arguments))


def _with_coordinates(step: Step, arrays: Sequence[Array]) -> list[Array]:
    """Adds the arrays that are named after their dimensions, or that their attributes refer to."""
    wanted = list(arrays)
    seen = {array.name for array in arrays}
    for array in wanted:  # It grows meanwhile.
        referring = (array.attrs.get("coordinates"), array.attrs.get("bounds"))
        texts = [*referring, step.attrs.get("coordinates")]
        names = [name for text in texts if isinstance(text, str) for name in text.split()]
        for name in [*array.dims, *names]:
            if name in step._arrays and name not in seen:
                seen.add(name)
                wanted.append(step._arrays[name])
    return wanted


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
