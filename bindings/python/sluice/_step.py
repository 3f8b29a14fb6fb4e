"""An open step and its arrays."""

from __future__ import annotations

import gc
import math
from collections.abc import Callable, ItemsView, Iterable, Iterator, Mapping, Sequence, ValuesView
from functools import partial
from itertools import starmap
from operator import getitem
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar
from weakref import WeakValueDictionary

import numpy as np
from numpy.typing import DTypeLike, NDArray

from . import _native
from ._handle import Handle
from ._iterators import begin_use, end_use
from ._lending import BoundRead, Items, Lendable, Values, reads
from ._lists import IndexList, Start
from ._model import Array, Declaration, Piece, Targets, compiled, flatten
from ._selection import Index, Selection
from .errors import InvalidArgumentError, NoSuchArrayError, RetryableError, SluiceError

if TYPE_CHECKING:
    import xarray

_Answer = TypeVar("_Answer")


class Origin(NamedTuple):
    """Where a reader's or an observer's steps come from, for another process to find them."""

    cluster_file: bytes
    cluster_id: str
    stream: str


class Catalog:
    """A declaration, with its arrays by name."""

    def __init__(self, declaration: Declaration) -> None:
        self.declaration = declaration
        self.arrays = {array.name: array for array in declaration.arrays}


class Opener:
    """What readers and observers share: they turn the extension's steps into `Step`."""

    timeout: float | None
    """How long each call of this object and of its steps may take."""

    _consumes: bool  # Whether a release of its steps frees them.

    def __init__(self, origin: Origin, timeout: float | None) -> None:
        self.timeout = timeout
        self._origin = origin
        self._catalog: Catalog | None = None
        self._owed: dict[int, Step] = {}  # By id: those that a loop or block could not release.

    def _open(self, call: Callable[..., _native.Step], *arguments: object) -> Step:
        """Makes the call. If anything is raised, its step can be opened again."""
        for step in list(self._owed.values()):
            step._pay_release()
        opened: list[_native.Step] = []
        try:
            # No signal handler runs between the call's return and the list's having its result.
            opened.extend(starmap(call, [(*arguments, self.timeout)]))
            return self._wrap(opened[0])
        except BaseException:
            for native in opened:
                native.put_back()
            raise

    def _wrap(self, native: _native.Step) -> Step:
        # Declarations repeat, and comparing two in C++ costs far less than converting one.
        catalog = self._catalog  # Another thread may replace it.
        if catalog is None or not native.is_declared_as(compiled(catalog.declaration)):
            catalog = self._catalog = Catalog(native.declaration())
        return Step(native, self, catalog)


class Step(Lendable, Mapping[str, "Variable"]):
    """A complete step, pinned in the cluster's memory. It maps names to `Variable`.

    A `with` block releases it if it ends normally, and only unpins it if it raises. Once it has
    been pickled or wrapped lazily, only `release` releases it. An observer's step is neither pinned
    nor released.
    """

    number: int
    attempt: int
    """How many times the stream had been rewound when the step was put."""
    declaration: Declaration
    timeout: float | None
    """How long each call may take. It starts as the reader's."""

    def __init__(self, native: _native.Step, opener: Opener, catalog: Catalog) -> None:
        origin = opener._origin
        self.number = native.number()
        self.attempt = native.attempt()
        self.declaration = catalog.declaration
        self.timeout = opener.timeout
        self._arrays = catalog.arrays
        self._consumes = opener._consumes
        self._owed = opener._owed
        self._was_read = False
        self._handed_on = False  # To something that reads it later, unseen by a loop or block.
        self._reads_to_come: WeakValueDictionary[int, BoundRead] = WeakValueDictionary()
        self._handle = Handle(native, f"step {self.number} of stream '{origin.stream}'")
        self._origin = origin
        self._fingerprint = native.fingerprint()

    def __repr__(self) -> str:
        return f"<sluice {self._handle.description}, with {len(self)} arrays>"

    @property
    def attrs(self) -> Mapping[str, Any]:
        """The step's own attributes."""
        return self.declaration.attrs

    @property
    def _lender(self) -> Step:
        return self

    def __enter__(self) -> Step:
        return self

    def __exit__(self, raised: type[BaseException] | None, *details: object) -> None:
        if raised is None:
            self._end()
        self._handle.drop()  # Ends the pin without waiting, so Ctrl-C stays prompt.

    def __len__(self) -> int:
        return len(self._arrays)

    def __iter__(self) -> Iterator[str]:
        return iter(self._arrays)

    def __getitem__(self, name: str) -> Variable:
        return Variable(self, self._array(name))

    def values(self) -> ValuesView[Variable]:
        return Values(self)

    def items(self) -> ItemsView[str, Variable]:
        return Items(self)

    @reads
    def read(
        self, arrays: str | Iterable[str] | Mapping[str, Index] | None = None
    ) -> dict[str, NDArray[Any]]:
        """Reads several arrays in one request: all, those named, or a selection of each."""
        if isinstance(arrays, Mapping):
            selections = {name: Selection(self._array(name), at) for name, at in arrays.items()}
            self._fill(selections.values())
            return {name: selection.out for name, selection in selections.items()}
        whole = {array.name: np.empty(array.shape, array.dtype) for array in self._named(arrays)}
        self.read_into(whole)
        end_use(arrays)
        return whole

    @reads
    def read_into(self, pieces: Targets, *, start: Start | None = None) -> None:
        """Fills the caller's arrays or views in place, in one request.

        `pieces` is a list of `Piece`, or a dict of arrays by name that all begin at `start`.
        After an error their contents are unspecified.
        """
        self._call(lambda native: native.get(flatten(pieces, start), self.timeout))
        end_use(pieces)
        self._was_read = True

    @reads
    def to_xarray(
        self,
        arrays: str | Iterable[str] | None = None,
        *,
        isel: Mapping[str, int | slice | IndexList] | None = None,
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

        self._handed_on |= lazy
        dataset = to_dataset(self, self._named(arrays), isel or {}, lazy, decode_times)
        end_use(arrays)
        return dataset

    def release(self) -> None:
        """Says that this consumer is done with the step, for good. Does nothing after `unpin`."""
        if self._handle.is_open:
            self._handle.get().release(self.timeout)
            self._handle.drop()

    def unpin(self) -> None:
        """Closes the step without releasing it, so that it can be opened again."""
        if self._handle.is_open:
            self._handle.get().unpin(self.timeout)
            self._handle.drop()

    def _call(self, read: Callable[[_native.Step], _Answer]) -> _Answer:
        return read(self._handle.get())

    def _release_if_read(self) -> None:
        """An iterator cannot tell a step that was skipped from one that is kept for later."""
        if self._handle.is_open and not self._was_read and not self._handed_on:
            raise InvalidArgumentError(
                f"the loop moved on from {self._handle.description} without reading it, so it is "
                "not released: read it inside the loop, or call step.release() to skip it"
            )
        self._end()

    def _end(self) -> None:
        """The release at the end of a loop's body or a block."""
        if self._handle.is_open and self._consumes and self._may_be_read_later():
            raise InvalidArgumentError(
                f"{self._handle.description} was pickled or wrapped lazily, and may not have been "
                "read yet, so it is not released: call step.release() once you have the results"
            )
        self._owed[id(self)] = self
        self._pay_release()

    def _may_be_read_later(self) -> bool:
        if self._reads_to_come:
            gc.collect()  # Garbage reads nothing.
        return self._handed_on or bool(self._reads_to_come)

    def _pay_release(self) -> None:
        """After a timeout or an interrupt it stays owed, and the reader's next open repeats it."""
        try:
            self.release()
        except SluiceError as error:
            if not isinstance(error, RetryableError):
                self._owed.pop(id(self), None)
            raise
        self._owed.pop(id(self), None)

    def _array(self, name: str) -> Array:
        if name not in self._arrays:
            raise NoSuchArrayError(f"{self._handle.description} has no array {name!r}")
        return self._arrays[name]

    def _named(self, names: str | Iterable[str] | None) -> Sequence[Array]:
        """Call `end_use` after a success."""
        if names is None:
            return self.declaration.arrays
        begin_use(names)
        return [self._array(name) for name in ([names] if isinstance(names, str) else names)]

    def _fill(self, selections: Iterable[Selection]) -> None:
        boxes: list[Piece] = []
        for selection in selections:
            if piece := selection.as_piece():
                boxes.append(piece)
            else:
                selection.gather(self.read_into)
        if boxes:
            self.read_into(boxes)
        self._was_read = True  # Also by a rank whose selection is empty.


class Variable(Lendable):
    """One array of an open step. Indexing it reads just that part, as NumPy would pick it."""

    name: str
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    dims: tuple[str, ...]
    units: str
    fill: np.number[Any] | None

    def __init__(self, step: Step, array: Array) -> None:
        self.name, self.dtype, self.shape = array.name, array.dtype, array.shape
        self.dims, self.units, self.fill = array.dims, array.units, array.fill
        self._step = step
        self._array = array

    def __repr__(self) -> str:
        return f"<sluice variable '{self.name}': {self.dtype} of shape {self.shape}>"

    @property
    def attrs(self) -> Mapping[str, Any]:
        """The array's attributes."""
        return self._array.attrs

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
        self._step._handed_on = True
        return np.empty((0,) * self.ndim, self.dtype)

    @property
    def _lender(self) -> Step:
        return self._step

    @property
    def _part(self) -> tuple[str, ...]:
        return "Variable", self.name

    def __reduce__(self) -> tuple[Callable[..., Variable], tuple[Any, ...]]:
        """Another process reads this very step as an observer, for as long as it is not freed."""
        from ._workers import observed_variable  # It imports this module.

        step = self._step
        step._handed_on = True
        place = (step._origin, step.number, step._fingerprint, step.timeout)
        return observed_variable, (*place, self._array)

    @reads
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

    @reads
    def read(self, index: Index = ..., *, out: NDArray[Any] | None = None) -> NDArray[Any]:
        """Reads a selection into a new array, or in place into `out`, which may be any view."""
        selection = Selection(self._array, index, out)
        self._step._fill([selection])
        return selection.out

    @reads
    def holes(self) -> list[tuple[slice, ...]]:
        """Disjoint boxes that cover what nobody put, each usable as an index."""
        boxes = self._holes_within([0] * self.ndim, self.shape).tolist()
        return [
            tuple(slice(first, first + length) for first, length in zip(start, count, strict=True))
            for start, count in boxes
        ]

    def _holes_within(self, start: Sequence[int], count: Sequence[int]) -> NDArray[np.int64]:
        """Each hole's start and count, for each axis."""
        found, numbers = self._step._call(
            lambda native: native.holes(self.name, start, count, self._step.timeout)
        )
        return np.frombuffer(numbers, np.int64).reshape(found, 2, self.ndim)
