"""The producer's side of a stream."""

from __future__ import annotations

import enum
import operator
import threading
import time
import weakref
from collections import deque
from collections.abc import Sequence

from . import _native
from ._coordinates import Coordinates, Note, coordinates_of
from ._draft import Draft
from ._handle import Handle
from ._lists import Start
from ._model import (
    DEFAULT_TIMEOUT,
    Declaration,
    Sources,
    compiled,
    decode_array,
    flatten,
    whole_bytes,
)
from .errors import CancelledError, SluiceError, UnavailableError

_POLL_SECONDS = 0.005


class _Unset(enum.Enum):
    TIMEOUT = enum.auto()


class PendingPut(_native.PendingPut):
    """A put in the background. It keeps its arrays alive; leave them unchanged until it is done."""

    __slots__ = ("__weakref__", "_note")
    _note: Note | None

    def retry(self, *, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """As `wait`, but a put that has failed is made again from its `buffer`."""
        self._retry(timeout)

    def _has_failed(self) -> bool:
        try:
            if self._is_open() and self.done():
                self._peek()
        except SluiceError:
            return True
        return False

    def _withdraw_if_refused(self) -> None:
        """Until the program has been told of a refusal, that holds back the seal."""
        try:
            if self._note and self._is_reported() and self._is_open():
                self._peek()
        except SluiceError as error:
            if self._note:
                self._note.withdraw_if_refused(error)


class Writer:
    """One participant of one stream, made by `Client.writer`.

    A `with` block closes it only if it ends normally. If it raises, readers are told that a
    producer was lost, so a crash is never taken for the end of the stream.
    """

    def __init__(self, handle: Handle[_native.Writer], participant: int) -> None:
        self._handle = handle
        self._participant = participant
        self._pending: deque[PendingPut] = deque()
        self._buffered: weakref.WeakSet[PendingPut] = weakref.WeakSet()
        self._drafts: weakref.WeakSet[Draft] = weakref.WeakSet()
        self._coordinates = Coordinates()
        self._collecting = threading.RLock()  # A signal handler may call in during a wait.

    def __repr__(self) -> str:
        return f"<sluice {self._handle.description}>"

    def __enter__(self) -> Writer:
        return self

    def __exit__(self, raised: type[BaseException] | None, *details: object) -> None:
        try:
            if raised is None:
                self.close()
        finally:
            # A failed put's buffer may have the only copy of its values, and needs the writer.
            if not self._handle.is_open or not any(put._has_failed() for put in self._buffered):
                for put in list(self._pending):
                    put._cancel()
                if raised is not None:
                    for draft in list(self._drafts):
                        draft._handle.drop()  # It would keep the writer alive.
                self._handle.drop()

    def put(
        self,
        step: int,
        pieces: Sources,
        declaration: Declaration | None = None,
        *,
        start: Start | None = None,
        seal: bool = True,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> None:
        """Puts this participant's part of a step, and returns once it survives a node's loss.

        `pieces` is a list of `Piece`, or a dict of arrays by name that all begin at `start`.
        Without a declaration, it waits for somebody else's. Pass `seal=False` if more puts of the
        step follow. After an error the put may still take effect, whole; repeating it is safe.
        """
        self._collect(block=False)
        declared, edition, sources, note = self._arguments(
            step, pieces, declaration, start, seal, timeout
        )
        try:
            self._handle.get().put(step, declared, edition, sources, seal, timeout)
        except BaseException as error:
            if note:
                note.withdraw_if_refused(error)
            raise

    def start_put(
        self,
        step: int,
        pieces: Sources,
        declaration: Declaration | None = None,
        *,
        start: Start | None = None,
        seal: bool = True,
        timeout: float | None = DEFAULT_TIMEOUT,
        buffer: float | None = None,
    ) -> PendingPut:
        """As `put`, but returns at once.

        It may take `buffer` bytes for a packed copy of the arrays: see `PendingPut.wait_copied`.

        If it fails and nobody waits for it, a later call of this writer does nothing but raise a
        CancelledError, whose cause is this put's error.
        """
        self._collect(block=False)
        room = 0 if buffer is None else whole_bytes(buffer)
        declared, edition, sources, note = self._arguments(
            step, pieces, declaration, start, seal, timeout
        )
        try:
            begin = self._handle.get().start_put
            put = begin(step, declared, edition, sources, seal, timeout, room, PendingPut)
        except BaseException:
            if note:
                note.withdraw()
            raise
        put._note = note
        self._pending.append(put)
        if room:
            self._buffered.add(put)
        return put

    def begin(self, step: int, declaration: Declaration | None = None) -> Draft:
        """Begins this participant's part of a step that is written piece by piece.

        It sends nothing. The first add declares the step, or waits for somebody else to.
        """
        self._collect(block=False)
        native = self._handle.get().begin(step, _optional(declaration))
        note = self._coordinates.for_draft(step)

        def gather(
            pieces: Sources, start: Start | None, seal: bool, timeout: float | None
        ) -> Sequence[_native.Piece]:
            return self._sources(step, pieces, declaration, start, None if seal else note, timeout)

        plain = not self._may_be_alone(declaration)
        draft = Draft(Handle(native, f"the draft of step {step}"), gather, plain, note)
        self._drafts.add(draft)
        return draft

    def close(self, *, timeout: float | _Unset | None = _Unset.TIMEOUT) -> None:
        """Waits for pending puts, and says that no more steps follow. Does not wait for readers.

        A `timeout` covers both, and leaves the puts running if it ends first. Without one, they
        have their own, and the rest has 60 s.
        """
        if self._handle.is_open:
            left = self._await_puts(timeout)
            self._handle.get().close(left)
            self._handle.drop()

    def detach(self, *, timeout: float | _Unset | None = _Unset.TIMEOUT) -> None:
        """As `close`, but leaves the stream open: another process will carry on."""
        left = self._await_puts(timeout)
        self._handle.get().detach(left)
        self._handle.drop()

    def _arguments(
        self,
        step: int,
        pieces: Sources,
        declaration: Declaration | None,
        start: Start | None,
        seal: bool,
        timeout: float | None,
    ) -> tuple[_native.Declaration | None, int, Sequence[_native.Piece], Note | None]:
        if type(declaration) is Declaration and declaration.participants > 1:
            return declaration._compiled, declaration._edition, flatten(pieces, start), None
        declared = _optional(declaration)
        edition = 0 if declaration is None else declaration._edition
        note = None if seal else Note()
        sources = self._sources(step, pieces, declaration, start, note, timeout)
        return declared, edition, sources, note

    def _sources(
        self,
        step: int,
        pieces: Sources,
        declaration: Declaration | None,
        start: Start | None,
        note: Note | None,
        timeout: float | None,
    ) -> Sequence[_native.Piece]:
        """A call that has no `note` seals."""
        sources = flatten(pieces, start)
        if not self._may_be_alone(declaration):
            return sources
        if not hasattr(step, "__index__"):  # The put refuses such a step.
            return sources
        step = operator.index(step)
        offered = coordinates_of(pieces) if start is None else {}
        if note:
            self._coordinates.note(step, note, offered, sources)
            return sources
        for put in list(self._pending):
            put._withdraw_if_refused()

        def declared() -> Declaration:
            native = self._handle.get()
            return declaration or native.await_declaration(step, timeout, decode_array, Declaration)

        return [*sources, *self._coordinates.for_seal(step, offered, sources, declared)]

    def _may_be_alone(self, declaration: Declaration | None) -> bool:
        return self._participant == 0 and (declaration is None or declaration.participants == 1)

    def _await_puts(self, timeout: float | _Unset | None) -> float | None:
        """Returns what is left of `timeout`."""
        if timeout is None or isinstance(timeout, _Unset) or timeout == DEFAULT_TIMEOUT:
            self._collect(block=True)
            return None if timeout is None else DEFAULT_TIMEOUT
        deadline = time.monotonic() + _native.check_timeout(timeout)
        while not all(put.done() for put in list(self._pending)):
            if time.monotonic() >= deadline:
                raise UnavailableError(
                    f"{self._handle.description} has a start_put that is still running, so it has "
                    "not ended: call again, or wait for that put"
                )
            time.sleep(_POLL_SECONDS)
        self._collect(block=True)
        return max(deadline - time.monotonic(), 0)

    def _collect(self, *, block: bool) -> None:
        """Forgets the oldest puts that have ended, raising any error that nobody has seen."""
        try:
            if not block and not self._pending[0].done():
                return
        except IndexError:
            return
        with self._collecting:
            while self._pending and (
                (reported := (put := self._pending[0])._is_reported()) or block or put.done()
            ):
                put._check_usable()  # A closed or inherited writer is the present call's mistake.
                try:
                    if not reported:
                        put.wait()
                except SluiceError as error:
                    # A handler would take its code for the present call's, and repeat or skip that.
                    raise CancelledError(f"an earlier start_put failed: {error}") from error
                put._withdraw_if_refused()
                if self._pending and self._pending[0] is put:
                    self._pending.popleft()


def _optional(declaration: Declaration | None) -> _native.Declaration | None:
    return None if declaration is None else compiled(declaration)
