"""Hands a step to xarray."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from itertools import compress
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from ._lists import IndexList
from ._missing import Coding, is_time, marks_as_read, masked, masked_type, take_coding
from ._model import Array
from ._points import Indices, Points, from_zero, is_indices
from ._selection import Index
from ._variable import Variable
from .errors import InvalidArgumentError

_OF_SCALING = {"scale_factor", "add_offset"}
_OF_MARKS = {"_FillValue", "missing_value"}
_ALL = slice(None)


def to_dataset(
    step: Mapping[str, Variable],
    read: Callable[[Mapping[str, Index]], dict[str, NDArray[Any]]],
    arrays: Sequence[Array],
    step_attrs: Mapping[str, Any],
    isel: Mapping[str, Any],
    lazy: bool,
    decode_times: bool,
) -> xarray.Dataset:
    arrays = _with_coordinates(step, step_attrs, arrays)
    known = {dim for array in arrays for dim in _dims(array)}
    if unknown := isel.keys() - known:
        raise InvalidArgumentError(f"no dimensions {sorted(unknown)} among {sorted(known)}")
    if any(isinstance(term, IndexList) and term.axes != 1 for term in isel.values()):
        raise InvalidArgumentError("an index list in `isel` must stand for one dimension")
    if any(isinstance(term, IndexList) and term._skips for term in isel.values()):
        raise InvalidArgumentError("an index list in `isel` must not skip entries (-1)")
    indices = {
        array.name: _with_lists([isel.get(dim, _ALL) for dim in _dims(array)], array.shape)
        for array in arrays
    }
    described = _attributes(arrays, decode_times)
    variables, encodings = {}, {}
    codings = {
        array.name: take_coding(array, described[array.name], decode_times) for array in arrays
    }
    values = read(
        {name: at for name, at in indices.items() if not lazy or "units" in codings[name]}
    )
    for array in arrays:
        variable, index, coding = step[array.name], indices[array.name], codings[array.name]
        data: Any
        if array.name in values:
            data = masked(variable, index, values.pop(array.name), coding)
        else:
            key = tuple(term.indices if isinstance(term, IndexList) else term for term in index)
            whole = _LazyArray(variable, coding)
            data = indexing.LazilyIndexedArray(whole, indexing.OuterIndexer(key))
        kept = [isinstance(term, slice | IndexList) for term in index]
        dims = list(compress(_dims(array), kept))
        attrs = described[array.name]
        marked = array.fill and array.dtype != bool and "_FillValue" not in attrs
        if marked:
            encodings[array.name] = {"_FillValue": array.fill, "dtype": array.dtype} | coding
        if array.dtype.kind == "f" and attrs.keys() & _OF_SCALING:
            # A mark of NaN masks nothing, and would make xarray scale in the array's own type.
            idle = [key for key in attrs.keys() & _OF_MARKS if _is_nan(attrs[key])]
            encodings.setdefault(array.name, {}).update({key: attrs.pop(key) for key in idle})
        if array.fill is not None and array.dtype.kind in "iu" and array.dtype.itemsize > 2:
            # xarray no longer sees that these are integers, which float32 would round.
            attrs |= {key: np.float64(attrs[key]) for key in attrs.keys() & _OF_SCALING}
        variables[array.name] = xarray.Variable(dims, data, attrs, coding)
    # Bounds have their units by now, and some are decoded: xarray must not hand them down again.
    bounds = {
        name: each.attrs.pop("bounds") for name, each in variables.items() if "bounds" in each.attrs
    }
    # As in `open_dataset`: a coordinate of texts has one axis only once its letters are joined.
    decoded, of_step, coordinates = xarray.conventions.decode_cf_variables(
        variables, dict(step_attrs), decode_times=decode_times, decode_timedelta=False
    )
    dataset = xarray.Dataset(decoded, attrs=of_step).set_coords(coordinates & decoded.keys())
    unmake_missing_dates(dataset, variables)
    for name, named in bounds.items():
        dataset.variables[name].attrs["bounds"] = named
    # Given earlier, these would tell xarray that its own masking has widened the values.
    for name, encoding in encodings.items():
        dataset.variables[name].encoding |= encoding
    for each in dataset.variables.values():
        if lazy and not each._in_memory:  # As in `open_dataset`, so that edits last.
            each.data = indexing.MemoryCachedArray(indexing.CopyOnWriteArray(each._data))
    # An integer in `isel` takes the dimension away, by which xarray would know its coordinate.
    dataset = dataset.set_coords(sorted(known & variables.keys()))
    return dataset if lazy else dataset.load()


def unmake_missing_dates(dataset: xarray.Dataset, raw: Mapping[str, xarray.Variable]) -> None:
    """In the calendars that need cftime, xarray takes a missing time for the epoch."""
    for name, each in raw.items():
        dates = dataset.variables[name]
        if dates.dtype != object or each.dtype.kind in "OS":
            continue
        alone = xarray.Dataset({"times": each})
        numbers = xarray.decode_cf(alone, decode_times=False, decode_timedelta=False)["times"]
        if (missing := numbers.isnull().values).any():
            values = np.array(dates.values)
            values[missing] = np.nan
            dataset[name] = xarray.Variable(dates.dims, values, dates.attrs, dates.encoding)


def _is_nan(marks: Any) -> bool:
    return np.asarray(marks).dtype.kind == "f" and bool(np.isnan(marks).all())


def _with_lists(terms: Sequence[Any], shape: tuple[int, ...]) -> tuple[Any, ...]:
    """In xarray, each array of indices picks along its own axis, whatever the others do."""
    return tuple(
        IndexList(from_zero(term, axis, shape)) if is_indices(term) else term
        for axis, term in enumerate(terms)
    )


def _attributes(arrays: Sequence[Array], decode_times: bool) -> dict[str, dict[str, Any]]:
    """By array. As CF has it, the bounds of times take their units and calendar."""
    described = {
        array.name: ({"units": array.units} if array.units else {}) | dict(array.attrs)
        for array in arrays
    }
    for array in arrays:
        described[array.name] |= marks_as_read(array)
        if array.keep_bits is not None:
            described[array.name]["quantization_nsb"] = array.keep_bits
    for attrs in described.values():
        bounds = attrs.get("bounds")
        if decode_times and is_time(attrs) and isinstance(bounds, str) and bounds in described:
            for key in attrs.keys() & {"units", "calendar"}:
                described[bounds].setdefault(key, attrs[key])
    return described


class _LazyArray(BackendArray):
    """Reads the part of a variable that xarray asks for."""

    def __init__(self, variable: Variable, coding: Coding) -> None:
        self._variable = variable
        self._coding = coding
        self.shape = variable.shape
        self.dtype = masked_type(variable, coding)

    def __reduce__(self) -> tuple[type[_LazyArray], tuple[Variable, Coding]]:
        return _LazyArray, (self._variable, self._coding)

    def __getitem__(self, key: Any) -> Any:
        terms: list[Indices | range] = [
            range(length)[term] if isinstance(term, slice) else from_zero(term, axis, self.shape)
            for axis, (term, length) in enumerate(zip(key.tuple, self.shape, strict=True))
        ]
        if terms and isinstance(key, indexing.VectorizedIndexer):
            points = Points(terms, 0, self.shape)
            return points.arrange(self._read(points.index))
        shape = [len(term) for term in terms if isinstance(term, range) or term.ndim]
        if 0 in shape:  # Dask asks for that to learn the type.
            return np.empty(shape, self.dtype)
        return self._read(_with_lists(key.tuple, self.shape))

    def _read(self, index: Any) -> NDArray[Any]:
        values = masked(self._variable, index, self._variable.read(index), self._coding)
        if values.dtype != self.dtype:
            raise InvalidArgumentError(
                f"array '{self._variable.name}' has integers that float64 would round: "
                "read it without `lazy`"
            )
        return values


def _with_coordinates(
    step: Mapping[str, Variable], step_attrs: Mapping[str, Any], arrays: Sequence[Array]
) -> list[Array]:
    """Adds the arrays that are named after their dimensions, or that their attributes refer to."""
    wanted = list(arrays)
    seen = {array.name for array in arrays}
    for array in wanted:  # It grows meanwhile.
        referring = (array.attrs.get("coordinates"), array.attrs.get("bounds"))
        texts = [*referring, step_attrs.get("coordinates")]
        names = [name for text in texts if isinstance(text, str) for name in text.split()]
        for name in [*array.dims, *names]:
            if name in step and name not in seen:
                seen.add(name)
                wanted.append(step[name]._array)
    return wanted


def _dims(array: Array) -> tuple[str, ...]:
    return array.dims or tuple(f"{array.name}_dim_{axis}" for axis in range(len(array.shape)))
