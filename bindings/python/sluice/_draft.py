"""A step that is written piece by piece."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from contextlib import suppress

from . import _native
from ._coordinates import Note
from ._handle import Handle
from ._lists import Start
from ._model import DEFAULT_TIMEOUT, Sources, flatten, whole_bytes
from .errors import InvalidArgumentError

Gather = Callable[[Sources, Start | None, bool, float | None], Sequence["_native.Piece"]]


class Draft:
    """One participant's part of one step, made by `Writer.begin`.

    A `with` block seals it only if it ends normally. A draft that is dropped never seals.
    """

    def __init__(
        self, handle: Handle[_native.Draft], gather: Gather, plain: bool, note: Note
    ) -> None:
        """If it is `plain`, then `gather` has nothing to add to a list of pieces, or to note."""
        self._plain = plain
        self._handle = handle
        self._gather = gather
        self._is_sealed = False
        self._note = note

    def __repr__(self) -> str:
        return f"<sluice {self._handle.description}>"

    def __enter__(self) -> Draft:
        return self

    def __exit__(self, raised: type[BaseException] | None, *details: object) -> None:
        try:
            if raised is None and self._handle.is_open:
                self.seal()
        finally:
            self.drop()

    def add(
        self,
        pieces: Sources,
        *,
        start: Start | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
        buffer: float | None = None,
    ) -> None:
        """Takes what `Writer.put` takes. The arrays are free again when it returns or raises.

        Up to 512 KiB are copied. More are waited for until they are saved, unless they fit in
        `buffer` bytes. After a retryable error, repeat the call. Any other error ends the draft.
        """
        native = self._handle.get()
        if self._plain and buffer is None:
            if type(pieces) is list and start is None:
                return native.add(pieces, timeout, 0)
            if type(pieces) is dict:
                return native.add(flatten(pieces, start), timeout, 0)
        try:
            sources = self._gather(pieces, start, False, timeout)
            room = 0 if buffer is None else whole_bytes(buffer)
        except BaseException:
            native.drop()
            raise
        return native.add(sources, timeout, room)

    def seal(self, *, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Returns once all adds survive a node's loss. It raises if any add has failed."""
        native = self._handle.get()
        if not self._is_sealed and (coordinates := self._gather([], None, True, timeout)):
            native.add(coordinates, timeout, 0)
        native.seal(timeout)
        self._is_sealed = True

    def drop(self) -> None:
        """Gives up whatever is not saved yet."""
        if not self._is_sealed:
            self._note.withdraw()
        with suppress(InvalidArgumentError):  # It has been dropped, or is the parent process's.
            self._handle.get().drop()
        self._handle.drop()
