"""Hands a step to xarray."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

import xarray

from ._model import Array
from .errors import InvalidArgumentError

if TYPE_CHECKING:
    from ._step import Step


def to_dataset(
    step: Step, arrays: Sequence[Array], isel: Mapping[str, int | slice]
) -> xarray.Dataset:
    known = {dim for array in arrays for dim in _dims(array)}
    if unknown := isel.keys() - known:
        raise InvalidArgumentError(f"no dimensions {sorted(unknown)} among {sorted(known)}")
    indices = {
        array.name: tuple(isel.get(dim, slice(None)) for dim in _dims(array)) for array in arrays
    }
    values = step.read(indices)
    variables = {  # Each is (dims, data, attrs, encoding).
        array.name: (
            [dim for dim in _dims(array) if isinstance(isel.get(dim, slice(None)), slice)],
            values[array.name],
            {"units": array.units} if array.units else {},
            {} if array.fill is None else {"_FillValue": array.fill},
        )
        for array in arrays
    }
    return xarray.Dataset(variables, attrs={"step": step.number})


def _dims(array: Array) -> tuple[str, ...]:
    return array.dims or tuple(f"{array.name}_dim_{axis}" for axis in range(len(array.shape)))
