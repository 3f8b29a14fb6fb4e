"""The consumer's side of a stream."""

from __future__ import annotations

from collections.abc import Callable, Iterator

from . import _native
from ._handle import Handle
from ._holds import Hold, Holds, release_all
from ._opener import Loop, Opener
from ._step import Step
from ._workers import Origin


class Reader(Opener):
    """One consumer of one stream, made by `Client.reader`."""

    def __init__(
        self, handle: Handle[_native.Reader], origin: Origin, timeout: float | None
    ) -> None:
        super().__init__(origin, timeout)
        self._handle = handle
        self._holds = Holds()

    def __repr__(self) -> str:
        return f"<sluice {self._handle.description}>"

    def __enter__(self) -> Reader:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Step]:
        """Yields steps until the stream ends. It releases none, and may go on after any error.

        Moving on from a step that was neither released, kept nor unpinned raises. A new loop begins
        with the steps that earlier loops have yielded, and that are neither released nor kept.
        """
        return Loop(_Turns(self))

    def next(self) -> Step:
        """Opens the oldest step that this consumer has not released nor this reader opened.

        After IncompleteError, call again to go on waiting, or release its `step` to move on.
        """
        return self._next(self._hold)

    def open(self, step: int) -> Step:
        """Waits until every participant has sealed `step`."""
        native = self._handle.get()
        self._holds.repeat_releases(self.timeout)
        return self._open(native.open, step, access=self._hold)

    def release(self, step: int) -> None:
        """Releases a step, opened or not. An incomplete step is given up for the whole group.

        One that a rewind discarded raises RewoundError, until `next` or `open` has reported that.
        """
        native = self._handle.get()
        release_all(self._holds.of(step), lambda: native.release(step, self.timeout))

    def skipped(self) -> list[range]:
        """The skipped steps that no `Step.skipped` has told of yet, as at the end of the stream."""
        return self._handle.get().skipped(self.timeout)

    def confirm(self) -> None:
        """Says that this consumer has dealt with its RewoundError or DataLostError.

        Every other call says so too, so this is only for a process that ends instead.
        """
        self._handle.get().confirm(self.timeout)

    def close(self) -> None:
        """Lets go of the reader. It releases nothing, and steps already open stay usable."""
        self._handle.drop()
        self._holds.drop_due()

    def _next(self, access: Callable[[_native.Step], Hold]) -> Step:
        native = self._handle.get()
        self._holds.repeat_releases(self.timeout)
        return self._open(native.next, access=access)

    def _hold(self, native: _native.Step) -> Hold:
        return Hold(native, self._origin, self.timeout, self._holds)


class _Turns:
    """Gives one loop its steps, each only after the program has said what becomes of the last."""

    def __init__(self, reader: Reader) -> None:
        self._reader = reader
        self._is_new = True
        self._last: Hold | None = None

    def __call__(self) -> Step:
        self._reader._handle.get()  # A closed or inherited reader must change nothing.
        if self._is_new:
            self._reader._holds.put_back_unfinished()
            self._is_new = False
        if self._last:
            self._last.end_body()
            self._last = None
        try:
            return self._reader._next(self._hold)
        except BaseException:
            if self._last:  # It was interrupted before the program had the step.
                self._last.put_back()
                self._last = None
            raise

    def _hold(self, native: _native.Step) -> Hold:
        hold = self._last = self._reader._hold(native)
        hold.begin_body(self)
        return hold
