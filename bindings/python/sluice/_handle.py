"""The life of an object of the C++ client."""

import os
from typing import Generic, TypeVar

from .errors import InvalidArgumentError

_T = TypeVar("_T")


class Handle(Generic[_T]):
    """Owns a native object until `drop`. A call in progress on another thread keeps it alive."""

    def __init__(self, native: _T, description: str) -> None:
        self.description = description
        self._native: _T | None = native
        self._process = os.getpid()

    @property
    def is_open(self) -> bool:
        return self._native is not None

    def get(self) -> _T:
        native = self._native
        if native is None:
            raise InvalidArgumentError(f"{self.description} is closed")
        if os.getpid() != self._process:
            raise InvalidArgumentError(
                f"{self.description} belongs to the parent process: connect again after fork()"
            )
        return native

    def drop(self) -> None:
        self._native = None
