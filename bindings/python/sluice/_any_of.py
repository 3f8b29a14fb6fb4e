"""Waiting for any of many readers."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from itertools import starmap

from . import _native
from ._handle import Handle
from ._holds import Hold
from ._opener import Loop
from ._reader import Reader, Turns
from ._step import Step
from .errors import InvalidArgumentError


class AnyOf:
    """Readers and workers of one client that take turns, made by `Client.any_of`."""

    timeout: float | None
    reader: Reader | None
    """Whose step or error came last. None after an error that is not one reader's."""

    def __init__(
        self, client: Handle[_native.Client], readers: Iterable[Reader], timeout: float | None
    ) -> None:
        self.timeout = timeout
        self.reader = None
        self._client = client
        self._readers = list(readers)
        for reader in self._readers:
            if not isinstance(reader, Reader):
                raise InvalidArgumentError(f"any_of takes readers and workers, not {reader!r}")

    def __iter__(self) -> Iterator[Step]:
        """Yields steps until every stream has ended, by the rules of a reader's loop."""
        turns = Turns(self._readers)
        return Loop(lambda: turns.take(lambda: self._next(turns.hold)))

    def next(self) -> Step:
        """The next step of whichever reader has one first. Ended streams are passed over."""
        return self._next(Reader._look)

    def _next(self, hold: Callable[[Reader, _native.Step], Hold]) -> Step:
        natives = []
        for reader in self._readers:
            self.reader = reader  # It may fail to repeat a release.
            natives.append(reader._prepare())
        chosen: list[int] = []
        opened: list[_native.Step] = []
        try:
            # As in Opener, no signal handler runs between the call's return and the list.
            call = self._client.get().next_of_any
            opened.extend(starmap(call, [(natives, chosen, self.timeout)]))
            reader = self.reader = self._readers[chosen[0]]
            return reader._step_of(opened[0], lambda native: hold(reader, native))
        except BaseException:
            for native in opened:
                native.put_back()
            self.reader = self._readers[chosen[0]] if chosen else None
            raise
