"""An open step."""

from __future__ import annotations

from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ._access import Access
from ._lists import IndexList, Start
from ._model import Array, Declaration, Targets, flatten, require_list
from ._selection import Index, select
from ._statistics import Statistics, statistics_of
from ._variable import Variable
from .errors import NoSuchArrayError

if TYPE_CHECKING:
    import xarray


class Catalog:
    """A declaration, with its arrays by name."""

    def __init__(self, declaration: Declaration) -> None:
        self.declaration = declaration
        self.arrays = {array.name: array for array in declaration.arrays}


class Step(Mapping[str, Variable]):
    """A complete step, pinned in the cluster's memory. It maps names to `Variable`.

    Only `release` releases it. A loop or `with` block raises if it ends with its step neither
    released, kept nor unpinned. An exception that leaves a block ends the pin, and releases
    nothing. An observer's step is neither pinned nor released.

    Threads may share it. A pickled copy reads the same step from any process, until it is freed.
    """

    stream: str
    number: int
    attempt: int
    """The stream's attempt when the step was put. Each rewind raises it, not always by one."""
    delivery: int
    """1, and one more for each worker of the group that may have had the step before."""
    skipped: list[range]
    """The earlier steps that the group's `max_lag` skipped, and that no other step has told of."""
    declaration: Declaration

    def __init__(
        self, access: Access, catalog: Catalog, attempt: int, skipped: list[range], delivery: int
    ) -> None:
        self.number = access.place.number
        self.stream = access.place.origin.stream
        self.attempt = attempt
        self.delivery = delivery
        self.skipped = skipped
        self.declaration = catalog.declaration
        self._arrays = catalog.arrays
        self._access = access
        self._fingerprint = access.place.fingerprint

    def __repr__(self) -> str:
        return f"<sluice {self._access.place}, with {len(self)} arrays>"

    @property
    def attrs(self) -> Mapping[str, Any]:
        """The step's own attributes."""
        return self.declaration.attrs

    @property
    def timeout(self) -> float | None:
        """How long each call may take. It starts as the reader's."""
        return self._access.timeout

    @timeout.setter
    def timeout(self, seconds: float | None) -> None:
        self._access.timeout = seconds

    def __dask_tokenize__(self) -> tuple[object, ...]:
        return "sluice", self._fingerprint

    def __enter__(self) -> Step:
        return self

    def __exit__(self, raised: type[BaseException] | None, *details: object) -> None:
        self._access.end_block(raised=raised is not None)

    # A Mapping would read both steps whole to compare them.
    __eq__ = object.__eq__
    __hash__ = object.__hash__

    def __bool__(self) -> bool:
        return True

    def __len__(self) -> int:
        return len(self._arrays)

    def __iter__(self) -> Iterator[str]:
        return iter(self._arrays)

    def __getitem__(self, name: str) -> Variable:
        return Variable(self._access, self._array(name))

    def read(
        self, arrays: str | Sequence[str] | Mapping[str, Index] | None = None
    ) -> dict[str, NDArray[Any]]:
        """Reads several arrays in one request: all, those named, or a selection of each."""
        if isinstance(arrays, Mapping):
            selections = [select(self._array(name), at) for name, at in arrays.items()]
            return dict(zip(arrays, self._access.read(selections), strict=True))
        whole = {array.name: np.empty(array.shape, array.dtype) for array in self._named(arrays)}
        self.read_into(whole)
        return whole

    def read_into(self, pieces: Targets, *, start: Start | None = None) -> None:
        """Fills the caller's arrays or views in place, in one request.

        `pieces` is a list of `Piece`, or a dict of arrays by name that all begin at `start`.
        After an error their contents are unspecified.
        """
        self._access.get(flatten(pieces, start))

    def statistics(
        self, arrays: str | Sequence[str] | Mapping[str, Index] | None = None
    ) -> dict[str, Statistics]:
        """As `Variable.statistics`, of all but complex arrays, those named, or a box of each."""
        boxes = arrays if isinstance(arrays, Mapping) else {}
        named = [each for each in self._named(arrays) if arrays or each.dtype.kind not in "cS"]
        found = statistics_of(self._access, [(each, boxes.get(each.name, ...)) for each in named])
        return {array.name: each for array, each in zip(named, found, strict=True)}

    def to_xarray(
        self,
        arrays: str | Sequence[str] | None = None,
        *,
        isel: Mapping[str, int | slice | list[int] | NDArray[Any] | IndexList] | None = None,
        lazy: bool = False,
        decode_times: bool = True,
    ) -> xarray.Dataset:
        """Reads all arrays, or those named and their coordinates, as a CF dataset.

        With `lazy`, only index coordinates and times are read now, and the rest when it is used:
        call `release` after that. Such a dataset's `chunk` hands it to dask.

        `isel` selects along named dimensions, so that only that part is read. Holes come as NaN,
        and so do elements that equal a fill value other than 0. For that, integer arrays that have
        a fill value come as floats.
        """
        from ._xarray import to_dataset  # xarray is optional, and slow to import.

        named = self._named(arrays)
        attrs = {"step": self.number} | dict(self.attrs)
        return to_dataset(self, self.read, named, attrs, isel or {}, lazy, decode_times)

    def release(self) -> None:
        """Says that this consumer is done with the step, for good. Does nothing after `unpin`.

        If it times out or is interrupted, the reader repeats it before it opens another step.
        """
        self._access.release()

    def keep(self) -> Step:
        """Lets the step outlive its loop or block, open and unreleased, and returns it.

        Whoever finishes with it then calls `release`: `pool.submit(analyse, step.keep())`.
        """
        self._access.keep()
        return self

    def unpin(self) -> None:
        """Closes the step without releasing it, so that it can be opened again."""
        self._access.unpin()

    def _array(self, name: str) -> Array:
        if name not in self._arrays:
            raise NoSuchArrayError(f"{self._access.place} has no array {name!r}")
        return self._arrays[name]

    def _named(self, names: str | Collection[str] | None) -> Sequence[Array]:
        if names is None:
            return self.declaration.arrays
        require_list(names, "names", "one str, or a list of them")
        return [self._array(name) for name in ([names] if isinstance(names, str) else names)]
