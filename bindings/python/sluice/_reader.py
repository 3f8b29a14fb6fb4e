"""The consumer's side of a stream."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence
from functools import partial

from . import _native
from ._handle import Handle
from ._holds import Hold, Holds, release_all
from ._model import DEFAULT_TIMEOUT
from ._opener import Loop, Opener
from ._step import Step
from ._workers import Origin
from .errors import NotYetError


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
        turns = Turns([self])
        return Loop(lambda: turns.take(lambda: self._next_in_loop(partial(turns.hold, self))))

    def next(self) -> Step:
        """Opens the oldest step that this consumer has not released nor this reader opened.

        After IncompleteError, call again to go on waiting, or release its `step` to move on.
        """
        return self._next(self._look)

    def open(self, step: int) -> Step:
        """Waits until every participant has sealed `step`."""
        return self._open(self._prepare().open, step, access=self._look)

    def release(self, step: int) -> None:
        """Releases a step, opened or not. An incomplete step is given up for the whole group.

        One that a rewind discarded raises RewoundError, until `next` or `open` has reported that.
        """
        native = self._handle.get()
        release_all(self._holds.of(step), lambda: native.release(step, self.timeout))
        self._holds.forget_looks(step)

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
        return self._open(self._prepare().next, access=access)

    def _next_in_loop(self, access: Callable[[_native.Step], Hold]) -> Step:
        return self._next(access)

    def _prepare(self) -> _native.Reader:
        native = self._handle.get()
        self._holds.repeat_releases(self.timeout)
        return native

    def _hold(self, native: _native.Step) -> Hold:
        return Hold(native, self._origin, self.timeout, self._holds)

    def _look(self, native: _native.Step) -> Hold:
        hold = self._hold(native)
        self._holds.note_look(hold, native)
        return hold


class Worker(Reader):
    """One of a group of workers, made by `Client.worker`. It takes steps that no other has."""

    def _next_in_loop(self, access: Callable[[_native.Step], Hold]) -> Step:
        while True:
            try:
                return self._next(access)
            except NotYetError:
                # It is no fault if other workers have all the steps.
                if self.timeout != DEFAULT_TIMEOUT:
                    raise


class Turns:
    """Gives one loop its steps, each only after the program has said what becomes of the last."""

    def __init__(self, readers: Sequence[Reader]) -> None:
        self._readers = readers
        self._is_new = True
        self._last: Hold | None = None

    def take(self, open_next: Callable[[], Step]) -> Step:
        """`open_next` gives its step the access that `hold` makes."""
        for reader in self._readers:
            reader._handle.get()  # A closed or inherited reader must change nothing.
        if self._is_new:
            for reader in self._readers:
                reader._holds.put_back_unfinished()
            self._is_new = False
        if self._last:
            self._last.end_body()
            self._last = None
        try:
            return open_next()
        except BaseException:
            if self._last:  # It was interrupted before the program had the step.
                self._last.put_back()
                self._last = None
            raise

    def hold(self, reader: Reader, native: _native.Step) -> Hold:
        hold = self._last = reader._hold(native)
        hold.begin_body(self)
        return hold
