"""One array of an open step."""

from __future__ import annotations

import math
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from operator import getitem
from typing import Any, TypeVar, overload

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ._access import Access
from ._model import Array, marks_in_reads
from ._selection import Index, select
from ._statistics import Statistics, statistics_of
from ._tensors import Tensor, as_array

_Out = TypeVar("_Out", bound="NDArray[Any] | Tensor")


class Variable:
    """One array of an open step. Indexing it reads just that part, as NumPy would pick it."""

    name: str
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    dims: tuple[str, ...] | None
    """The names of the axes, or None if it has axes and they have no names."""
    units: str
    fill: np.number[Any] | None

    def __init__(self, access: Access, array: Array) -> None:
        self.name, self.dtype, self.shape = array.name, array.dtype, array.shape
        self.units, self.fill = array.units, array.fill
        if self.fill is not None and array.element_type == "bfloat16":
            (self.fill,) = marks_in_reads(array, None)
        self.dims = None if array.shape and not array.dims else array.dims
        self._access = access
        self._array = array

    def __repr__(self) -> str:
        return f"<sluice variable '{self.name}': {self.element_type} of shape {self.shape}>"

    @property
    def attrs(self) -> Mapping[str, Any]:
        """The array's attributes."""
        return self._array.attrs

    @property
    def element_type(self) -> str:
        """The name of what it holds. That is `dtype`, except that bfloat16 is read as float32."""
        return self._array.element_type

    @property
    def keep_bits(self) -> int | None:
        """The bits of mantissa that its values were rounded to, if they were."""
        return self._array.keep_bits

    @property
    def fixed(self) -> bool:
        """Whether it has the same values in every step until a rewind."""
        return self._array.fixed

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def nbytes(self) -> int:
        return self.size * self.dtype.itemsize

    @property
    def _meta(self) -> NDArray[Any]:
        """Dask looks for this whenever it wraps an array, to learn its type."""
        return np.empty((0,) * self.ndim, self.dtype)

    def __dask_tokenize__(self) -> tuple[object, ...]:
        return "sluice", self._access.place.fingerprint, self.name

    def __reduce__(self) -> tuple[type[Variable], tuple[Access, Array]]:
        """Another process reads this very step as an observer, for as long as it is not freed."""
        return Variable, (self._access, self._array)

    def __getitem__(self, index: Any) -> Any:
        """An array, or a NumPy scalar if the index leaves no axis."""
        values = self.read(index)
        return values if values.ndim else values[()]

    def __iter__(self) -> Iterator[Any]:
        if not self.shape:
            raise TypeError(f"array '{self.name}' has no axis to iterate over")
        return map(partial(getitem, self), range(self.shape[0]))

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        if copy is False:
            raise ValueError(f"array '{self.name}' is in the cluster, so reading it makes a copy")
        return np.asarray(self.read(), dtype)

    # Python's own answers would be about this object, and silently wrong about the values.
    def __bool__(self) -> bool:
        return bool(self.read())

    def __eq__(self, other: object) -> Any:
        return self.read() == other

    def __ne__(self, other: object) -> Any:
        return self.read() != other

    def statistics(self, box: Index = ...) -> Statistics:
        """Has the nodes find the minimum, maximum and mean, so that the values are not moved."""
        return statistics_of(self._access, [(self._array, box)])[0]

    @overload
    def read(self, index: Index = ..., *, out: None = None) -> NDArray[Any]: ...
    @overload
    def read(self, index: Index = ..., *, out: _Out) -> _Out: ...
    def read(self, index: Index = ..., *, out: Any = None) -> Any:
        """Reads a selection into a new array, or in place into `out`: any view, or a CPU tensor."""
        memory = out if out is None or isinstance(out, np.ndarray) else as_array(out, self.name)
        values = self._access.read([select(self._array, index, memory)])[0]
        return values if out is None else out

    def holes(self) -> list[tuple[slice, ...]]:
        """Disjoint boxes that cover what nobody put, each usable as an index."""
        boxes = self._holes_within([0] * self.ndim, self.shape).tolist()
        return [
            tuple(slice(first, first + length) for first, length in zip(start, count, strict=True))
            for start, count in boxes
        ]

    def _holes_within(self, start: Sequence[int], count: Sequence[int]) -> NDArray[np.int64]:
        """Each hole's start and count, for each axis."""
        found, numbers = self._access.call(
            lambda native: native.holes(self.name, start, count, self._access.timeout)
        )
        return np.frombuffer(numbers, np.int64).reshape(found, 2, self.ndim)
