"""What readers and observers share: they turn the extension's steps into `Step`."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from itertools import starmap

from . import _native
from ._access import Access
from ._model import Declaration, compiled, decode_array
from ._step import Catalog, Step
from ._workers import Origin
from .errors import EndOfStreamError


class Opener:
    stream: str
    timeout: float | None
    """How long each call of this object and of its steps may take."""

    def __init__(self, origin: Origin, timeout: float | None) -> None:
        self.stream = origin.stream
        self.timeout = timeout
        self._origin = origin
        self._catalog: Catalog | None = None

    def _open(
        self,
        call: Callable[..., _native.Step],
        *arguments: object,
        access: Callable[[_native.Step], Access],
    ) -> Step:
        """Makes the call. If anything is raised, its step can be opened again."""
        opened: list[_native.Step] = []
        try:
            # No signal handler runs between the call's return and the list's having its result.
            opened.extend(starmap(call, [(*arguments, self.timeout)]))
            return self._step_of(opened[0], access)
        except BaseException:
            for native in opened:
                native.put_back()
            raise

    def _step_of(self, native: _native.Step, access: Callable[[_native.Step], Access]) -> Step:
        catalog = self._catalog_of(native)
        return Step(access(native), catalog, native.attempt(), native.skipped(), native.delivery())

    def _catalog_of(self, native: _native.Step) -> Catalog:
        # Declarations repeat, and comparing two in C++ costs far less than converting one.
        catalog = self._catalog  # Another thread may replace it.
        if catalog is None or not native.is_declared_as(compiled(catalog.declaration)):
            catalog = self._catalog = Catalog(native.declaration(decode_array, Declaration))
        return catalog


class Loop(Iterator[Step]):
    """Stops only at the end of the stream. Unlike a generator, it goes on after any error."""

    def __init__(self, advance: Callable[[], Step]) -> None:
        self._advance = advance

    def __next__(self) -> Step:
        try:
            return self._advance()
        except EndOfStreamError:
            raise StopIteration from None
