"""How a step learns that a way to read it has gone to something that reads later."""

from __future__ import annotations

from collections.abc import Callable, ItemsView, ValuesView
from types import MethodType
from typing import TYPE_CHECKING, Any, NoReturn, TypeVar, cast

if TYPE_CHECKING:
    from ._step import Step, Variable

_Function = TypeVar("_Function", bound=Callable[..., Any])


class Lendable:
    """A step, or something through which it can be read. Dask cannot take one unnoticed."""

    @property
    def _lender(self) -> Step:
        raise NotImplementedError

    @property
    def _part(self) -> tuple[str, ...]:
        """What tells it from all else of its step."""
        return (type(self).__name__,)

    @property
    def __dask_graph__(self) -> NoReturn:
        """Dask looks for this in every function and argument of a task. This is no graph."""
        self._lender._handed_on = True
        raise AttributeError("__dask_graph__")

    def __dask_tokenize__(self) -> tuple[object, ...]:
        self._lender._handed_on = True
        return "sluice", self._lender._fingerprint, *self._part


class _View(Lendable):
    _mapping: Step

    @property
    def _lender(self) -> Step:
        return self._mapping


class Values(_View, ValuesView["Variable"]):
    """A step's variables."""


class Items(_View, ItemsView[str, "Variable"]):
    """A step's variables, with their names."""


class BoundRead(Lendable):
    """A bound method. While it exists and no call of it has ended, a read is still to come."""

    def __init__(self, function: Callable[..., Any], owner: Lendable) -> None:
        self.__wrapped__ = MethodType(function, owner)
        self.__self__, self.__name__, self.__doc__ = owner, function.__name__, function.__doc__
        self.__func__, self.__qualname__ = function, function.__qualname__
        owner._lender._reads_to_come[id(self)] = self

    @property
    def _lender(self) -> Step:
        return self.__self__._lender

    @property
    def _part(self) -> tuple[str, ...]:
        return *self.__self__._part, self.__name__

    def __eq__(self, other: object) -> bool:
        return isinstance(other, BoundRead) and self.__wrapped__ == other.__wrapped__

    def __hash__(self) -> int:
        return hash(self.__wrapped__)

    def __repr__(self) -> str:
        return repr(self.__wrapped__)

    def __reduce__(self) -> tuple[Callable[..., Any], tuple[Lendable, str]]:
        return getattr, (self.__self__, self.__name__)

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        try:
            return self.__wrapped__(*arguments, **options)
        finally:
            self._lender._reads_to_come.pop(id(self), None)


class _Binder:
    def __init__(self, function: Callable[..., Any]) -> None:
        self._function = function

    def __get__(self, owner: Lendable | None, kind: type | None = None) -> object:
        return self._function if owner is None else BoundRead(self._function, owner)


def reads(method: _Function) -> _Function:
    """Makes a method of a `Lendable` bind as a `BoundRead`."""
    return cast("_Function", _Binder(method))
