"""How a step and its variables reach the cluster: as an observer, or as a pickled copy.

A consumer's way, which can release the step, is in `_holds`.
"""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from itertools import islice
from typing import Any, TypeVar

from numpy.typing import NDArray

from . import _native
from ._handle import Handle
from ._selection import Selection
from ._workers import Origin, Place, forget_clients, observe
from .errors import InvalidArgumentError, SystemFailureError

_Answer = TypeVar("_Answer")
_PIECES_AT_ONCE = 65_536


class Access(ABC):
    """What a step shares with its variables. The methods without a comment are `Step`'s."""

    def __init__(self, place: Place, timeout: float | None) -> None:
        self.place = place
        self.timeout = timeout

    def __reduce__(self) -> tuple[type[Copy], tuple[Place, float | None]]:
        return Copy, (self.place, self.timeout)

    @abstractmethod
    def call(self, read: Callable[[_native.Step], _Answer]) -> _Answer:
        """Runs `read` on the extension's step."""

    @abstractmethod
    def keep(self) -> None: ...

    @abstractmethod
    def release(self) -> None: ...

    @abstractmethod
    def unpin(self) -> None: ...

    @abstractmethod
    def end_block(self, *, raised: bool) -> None:
        """The step's `with` block is over."""

    def get(self, pieces: Sequence[_native.Target]) -> None:
        """Fills the pieces' memory, in one request."""
        self.call(lambda native: native.get(pieces, self.timeout))

    def read(self, selections: Sequence[Selection]) -> list[NDArray[Any]]:
        """Reads the selections together."""
        pieces = (piece for selection in selections for piece in selection.pieces())
        while some := list(islice(pieces, _PIECES_AT_ONCE)):
            self.get(some)
        return [selection.values() for selection in selections]


class Opened(Access):
    """A step that this process has opened."""

    def __init__(self, native: _native.Step, origin: Origin, timeout: float | None) -> None:
        super().__init__(Place(origin, native.number(), native.fingerprint()), timeout)
        self._handle = Handle(native, str(self.place))

    def call(self, read: Callable[[_native.Step], _Answer]) -> _Answer:
        return read(self._handle.get())


class Observed(Opened):
    """An observer's step holds nothing in the cluster, so to end it is only to close it."""

    _kept = False

    def keep(self) -> None:
        self._kept = True

    def release(self) -> None:
        self._handle.drop()

    def unpin(self) -> None:
        self._handle.drop()

    def end_block(self, *, raised: bool) -> None:
        if not self._kept:
            self._handle.drop()


class Copy(Access):
    """An unpickled step reads as an observer, and is opened only when it is read.

    An error while unpickling would end a pool's worker, and the task would never be answered.
    """

    def call(self, read: Callable[[_native.Step], _Answer]) -> _Answer:
        try:
            return read(observe(self.place, self.timeout))
        except (SystemFailureError, MemoryError):
            forget_clients()  # One that has run out of memory takes no more calls.
            raise

    def release(self) -> None:
        raise InvalidArgumentError(
            f"this is a pickled copy of {self.place}, which can only read: call step.release() in "
            "the process that opened the step, once this one's result has arrived"
        )

    def keep(self) -> None:
        """A copy holds nothing."""

    def unpin(self) -> None:
        """A copy holds nothing."""

    def end_block(self, *, raised: bool) -> None:
        """A copy holds nothing."""
