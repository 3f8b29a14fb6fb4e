"""Looking at a stream as no consumer."""

from __future__ import annotations

from collections.abc import Iterator

from . import _native
from ._access import Observed
from ._handle import Handle
from ._opener import Loop, Opener
from ._step import Step
from ._workers import Origin


class Observer(Opener):
    """Reads a stream's steps and holds nothing up, made by `Client.observer`.

    A step may be freed while it is open. Reading it then raises AlreadyFreedError, or AbortedError
    or RewoundError if it was discarded.
    """

    def __init__(
        self, handle: Handle[_native.Observer], origin: Origin, timeout: float | None
    ) -> None:
        super().__init__(origin, timeout)
        self._handle = handle

    def __repr__(self) -> str:
        return f"<sluice {self._handle.description}>"

    def __enter__(self) -> Observer:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Step]:
        """Yields the newest step again and again, until the stream ends. A slow loop skips some."""
        return Loop(self.next)

    def steps(self) -> list[int]:
        """The numbers of the steps that are complete and not yet freed."""
        return self._handle.get().steps(self.timeout)

    def open(self, step: int) -> Step:
        """Waits until every participant has sealed `step`."""
        return self._open(self._handle.get().open, step, access=self._observe)

    def latest(self) -> Step:
        """Opens the newest complete step. If there is none, it waits for one."""
        return self._open(self._handle.get().latest, access=self._observe)

    def next(self) -> Step:
        """As `latest`, but waits for a step that is newer than any that this has opened."""
        return self._open(self._handle.get().next, access=self._observe)

    def close(self) -> None:
        """Lets go of the observer. Steps already open stay usable."""
        self._handle.drop()

    def _observe(self, native: _native.Step) -> Observed:
        return Observed(native, self._origin, self.timeout)
