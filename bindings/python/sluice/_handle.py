"""The life of an object of the C++ client."""

import os
from typing import Generic, TypeVar

from .errors import InvalidArgumentError

_T = TypeVar("_T")
process = [os.getpid()]  # Asking the kernel in every call would cost more than some calls do.


def _note_fork() -> None:
    process[0] = os.getpid()


os.register_at_fork(after_in_child=_note_fork)


def refusal(description: str, *, is_closed: bool) -> InvalidArgumentError:
    why = "is closed" if is_closed else "belongs to the parent process: connect again after fork()"
    return InvalidArgumentError(f"{description} {why}")


class Handle(Generic[_T]):
    """Owns a native object until `drop`. A call in progress on another thread keeps it alive."""

    __slots__ = ("_native", "_process", "description")

    def __init__(self, native: _T, description: str) -> None:
        self.description = description
        self._native: _T | None = native
        self._process = process[0]

    @property
    def is_open(self) -> bool:
        return self._native is not None

    @property
    def is_usable(self) -> bool:
        return self.is_open and process[0] == self._process

    def get(self) -> _T:
        native = self._native
        if native is None or process[0] != self._process:
            raise refusal(self.description, is_closed=native is None)
        return native

    def drop(self) -> None:
        self._native = None
