"""The engine of `xarray.open_dataset(STREAM, engine="sluice")`."""

from __future__ import annotations

import os
import uuid
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

from ._dataset import Dataset
from ._missing import marks_as_read
from ._model import DEFAULT_TIMEOUT, Array
from ._points import from_zero
from ._xarray import unmake_missing_dates
from .errors import ConflictError, InvalidArgumentError

_Path = str | os.PathLike[str]
_OF_DECODING = (
    "units",
    "calendar",
    "scale_factor",
    "add_offset",
    "_FillValue",
    "missing_value",
    "_Unsigned",
)


class Engine(BackendEntrypoint):
    """Opens a stream's complete steps, the folder of an archive, or with `archive`, both.

    A list of those is an ensemble.
    """

    description = "A Sluice stream or archive, along its time"

    def guess_can_open(self, filename_or_obj: object) -> bool:
        return False

    def open_dataset(  # type: ignore[override]
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        mask_and_scale: bool = True,
        decode_times: Any = True,
        concat_characters: bool = True,
        decode_coords: Any = True,
        use_cftime: bool | None = None,
        decode_timedelta: Any = False,
        archive: _Path | list[_Path] | None = None,
        cluster: _Path | None = None,
        first_step: int = 0,
        last_step: int | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> xarray.Dataset:
        is_ensemble = isinstance(filename_or_obj, list | tuple)
        named = filename_or_obj if is_ensemble else [filename_or_obj]
        names = [*map(os.fsdecode, named)]
        given: Any = archive
        archives = given if isinstance(given, list | tuple) else [given] * len(names)
        if not names or len(archives) != len(names):
            raise InvalidArgumentError("an ensemble needs members, and an archive for each or none")
        members = []
        for each, name, folder in zip(named, names, archives, strict=True):
            is_path = isinstance(each, os.PathLike) or name.startswith("~/")
            is_folder = folder is None and (is_path or Path(name, ".sluice", "log").is_dir())
            sources = ("", name) if is_folder else (name, folder)
            members.append(Dataset(*sources, cluster, (first_step, last_step), timeout))
        dataset = members[0]
        dropped = {drop_variables} if isinstance(drop_variables, str) else {*(drop_variables or ())}
        arrays = [array for array in dataset.declaration.arrays if array.name not in dropped]
        if is_ensemble:
            raw = _ensemble(names, members, arrays)
        else:
            raw = {array.name: _variable(dataset, array) for array in arrays}
        variables, attrs, coordinates = xarray.conventions.decode_cf_variables(
            raw,
            dict(dataset.declaration.attrs),
            concat_characters=concat_characters,
            mask_and_scale=mask_and_scale,
            decode_times=decode_times,
            decode_coords=decode_coords,
            use_cftime=use_cftime,
            decode_timedelta=decode_timedelta,
        )
        shown = xarray.Dataset(variables, attrs=attrs)
        shown = shown.set_coords([name for name in variables if name in {*coordinates, "step"}])
        unmake_missing_dates(shown, raw)
        lazy = {
            name: _OfOneOpen(each.dims, each._data, each.attrs, each.encoding)
            for name, each in shown.variables.items()
            if name not in shown.xindexes
        }
        shown = shown._replace(variables=dict(shown.variables) | lazy)
        shown.encoding["unlimited_dims"] = {dataset.axis}
        return shown


class _OfOneOpen(xarray.Variable):
    """xarray names Dask's tasks after the arguments of an open, which may give other rows later."""

    __slots__ = ()

    def chunk(self, *args: Any, **options: Any) -> Any:
        for of_dask in options, options.get("from_array_kwargs") or {}:
            if of_dask.get("name"):
                of_dask["name"] += f"-{uuid.uuid4().hex}"
        return self.to_base_variable().chunk(*args, **options)


def _ensemble(
    names: Sequence[str], members: Sequence[Dataset], arrays: Sequence[Array]
) -> dict[str, xarray.Variable]:
    """All variables gain a first axis, but for times, axes and fixed ones that agree."""
    first = members[0]
    if any("member" in (array.name, *array.dims) for array in arrays):
        raise InvalidArgumentError("the name 'member' is taken: open each member by itself")
    times = {"step", first.axis}
    times |= {str(array.attrs.get("bounds")) for array in arrays if array.name == first.axis}
    variables = {"member": xarray.Variable("member", list(names))}
    described = [{each.name: each for each in member.declaration.arrays} for member in members]
    for array in arrays:
        must_agree = array.name in times or array.dims == (array.name,)
        whole = [range(length) for length in array.shape]
        agrees = must_agree or array.fixed
        values = first.read(array, whole).tobytes() if agrees else b""
        for name, member, own in [*zip(names, members, described, strict=True)][1:]:
            fits = array.name in own and _form(own[array.name]) == _form(array)
            agrees = agrees and fits and member.read(array, whole).tobytes() == values
            if not fits or (must_agree and not agrees):
                raise ConflictError(
                    f"'{name}' and '{names[0]}' differ in '{array.name}': give `first_step` and "
                    "`last_step` that all have, or `drop_variables`"
                )
        variables[array.name] = _variable(first, array, () if agrees else members)
    if extra := {name for own in described for name in own} - described[0].keys():
        raise ConflictError(f"'{names[0]}' lacks {sorted(extra)}: name another member first")
    return variables


def _form(array: Array) -> object:
    coding = [repr(array.attrs.get(name)) for name in _OF_DECODING]
    return array.dtype, array.shape, array.dims, array.units, array._fill, coding


def _variable(dataset: Dataset, array: Array, members: Sequence[Dataset] = ()) -> xarray.Variable:
    attrs = ({"units": array.units} if array.units else {}) | dict(array.attrs)
    attrs |= marks_as_read(array)
    if array.keep_bits is not None:
        attrs["quantization_nsb"] = array.keep_bits
    # NaN needs no mask, and one would make xarray copy all that it reads.
    if array.fill is not None and not np.isnan(array.fill):
        own = attrs.get("_FillValue", array.fill)
        if np.any(own != array.fill):
            attrs["missing_value"] = np.append(attrs.get("missing_value", own), own)
        attrs["_FillValue"] = array.fill
    values = _Values(members or [dataset], array, bool(members))
    dims = ("member", *array.dims) if members else array.dims
    chunks = {dim: 1 for dim in dims if dim in ("member", dataset.axis)}
    lazy = indexing.LazilyIndexedArray(values)
    return xarray.Variable(dims, lazy, attrs, {"preferred_chunks": chunks})


class _Values(BackendArray):
    def __init__(self, members: Sequence[Dataset], array: Array, stacks: bool) -> None:
        self._members, self._array, self._stacks = members, array, stacks
        self.shape = (len(members), *array.shape) if stacks else array.shape
        self.dtype = array.dtype

    def __reduce__(self) -> tuple[type[_Values], tuple[object, ...]]:
        return _Values, (self._members, self._array, self._stacks)

    def __getitem__(self, key: Any) -> Any:
        # Its adapter is for points alone, since some releases of it misplace a descending slice.
        if isinstance(key, indexing.VectorizedIndexer):
            outer = indexing.IndexingSupport.OUTER
            return indexing.explicit_indexing_adapter(key, self.shape, outer, self._outer)
        return self._outer(key.tuple)

    def _outer(self, key: tuple[Any, ...]) -> NDArray[Any]:
        if not self._stacks and all(type(term) in (int, slice) for term in key):
            picked = [range(length)[term] for term, length in zip(key, self.shape, strict=True)]
            ranges = [range(each, each + 1) if type(each) is int else each for each in picked]
            if all(each.step > 0 for each in ranges):  # The usual case needs nothing of NumPy.
                values = self._members[0].read(self._array, ranges)
                return values.reshape([len(each) for each in picked if type(each) is range])
        terms: list[Any] = [
            range(length)[term] if isinstance(term, slice) else from_zero(term, axis, self.shape)
            for axis, (term, length) in enumerate(zip(key, self.shape, strict=True))
        ]
        shape = [len(term) for term in terms if isinstance(term, range) or term.ndim]
        if 0 in shape:
            return np.empty(shape, self.dtype)
        if not self._stacks:
            return self._read(self._members[0], terms).reshape(shape)
        members = [self._members[each] for each in np.atleast_1d(terms[0])]
        return np.reshape([self._read(each, terms[1:]) for each in members], shape)

    def _read(self, dataset: Dataset, terms: Sequence[Any]) -> NDArray[Any]:
        """A list of rows is read row by row. Along another axis, all between its ends is read."""
        if not self._array.fixed and not isinstance(terms[0], range) and terms[0].size > 1:
            rows = [self._read(dataset, [range(row, row + 1), *terms[1:]]) for row in terms[0]]
            return np.concatenate(rows)
        ranges = [
            (term if term.step > 0 else term[::-1])
            if isinstance(term, range)
            else range(term.min(), term.max() + 1)
            for term in terms
        ]
        values = dataset.read(self._array, ranges)
        for axis, (term, taken) in enumerate(zip(terms, ranges, strict=True)):
            if isinstance(term, range):
                values = values if term.step > 0 else np.flip(values, axis)
            elif term.size > 1:
                values = values.take(term - taken.start, axis)
        return values
