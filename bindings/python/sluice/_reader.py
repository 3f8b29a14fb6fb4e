"""The consumer's side of a stream."""

from __future__ import annotations

from collections.abc import Iterator

from . import _native
from ._handle import Handle
from ._step import Opener, Origin, Step
from .errors import EndOfStreamError


class Reader(Opener):
    """One consumer of one stream, made by `Client.reader`."""

    _consumes = True

    def __init__(
        self, handle: Handle[_native.Reader], origin: Origin, timeout: float | None
    ) -> None:
        super().__init__(origin, timeout)
        self._handle = handle

    def __repr__(self) -> str:
        return f"<sluice {self._handle.description}>"

    def __enter__(self) -> Reader:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Step]:
        """Yields steps until the stream ends, releasing each when the loop comes back for more.

        A step whose loop body raises, breaks or returns is not released. Nor is one that was never
        read, as in `list(reader)`, or that was pickled or wrapped lazily: moving on from it raises,
        unless its `release` has been called.
        """
        while True:
            try:
                step = self.next()
            except EndOfStreamError:
                return
            yield step
            step._release_if_read()

    def next(self) -> Step:
        """Opens the oldest step that this consumer has not released nor this reader opened.

        After IncompleteError, call again to go on waiting, or release its `step` to move on.
        """
        return self._open(self._handle.get().next)

    def open(self, step: int) -> Step:
        """Waits until every participant has sealed `step`."""
        return self._open(self._handle.get().open, step)

    def release(self, step: int) -> None:
        """Releases a step, opened or not. An incomplete step is given up for the whole group.

        One that a rewind discarded raises RewoundError, until `next` or `open` has reported that.
        """
        self._handle.get().release(step, self.timeout)

    def confirm(self) -> None:
        """Says that this consumer has dealt with its RewoundError or DataLostError.

        Every other call says so too, so this is only for a process that ends instead.
        """
        self._handle.get().confirm(self.timeout)

    def close(self) -> None:
        """Lets go of the reader. It releases nothing, and steps already open stay usable."""
        self._handle.drop()
