"""What the ranks of a communicator do to open writers or readers together."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any, Protocol, TypeVar

from . import _native
from .errors import _BY_CODE, CancelledError, InvalidArgumentError, SluiceError

_Made = TypeVar("_Made")


class Communicator(Protocol):
    """What Sluice needs of one, as mpi4py's have it."""

    @property
    def rank(self) -> int: ...
    @property
    def size(self) -> int: ...
    def allgather(self, value: Any, /) -> Sequence[Any]: ...


def draw_run_name() -> str:
    """A name for `run` that no other run has. One process draws it, and tells the others."""
    return _native.draw_run_name()


def on_all(
    comm: Communicator,
    make: Callable[[], _Made],
    undo: Callable[[_Made], object] | None = None,
) -> _Made:
    """Collective. If `make` raises on any rank, all raise, once the others have called `undo`."""
    made: list[_Made] = []
    own: BaseException | None = None
    try:
        made.append(make())
    except BaseException as error:
        own = error
    failures = [*comm.allgather(None if own is None else (_code_of(own), str(own) or repr(own)))]
    rank = next((rank for rank, failure in enumerate(failures) if failure), None)
    if rank is None:
        return made[0]
    try:
        if made and undo:
            undo(made[0])
    finally:
        comm.allgather(None)  # The first rank to raise may end the job.
    if own is not None and not isinstance(own, Exception):
        raise own
    code, message = failures[rank]
    raise _BY_CODE[code](f"rank {rank}: {message}") from own


def _code_of(error: BaseException) -> int:
    if isinstance(error, SluiceError):
        return error.code
    return InvalidArgumentError.code if isinstance(error, Exception) else CancelledError.code


def agree_on_name(comm: Communicator, run: str | None) -> str:
    """Collective. The name that any rank was given, or else one that rank 0 draws."""
    own = run or _native.run_name_in_environment()
    names, drawn = zip(*comm.allgather((own, comm.rank == 0 and draw_run_name())), strict=True)
    given = [(rank, name) for rank, name in enumerate(names) if name]
    first, agreed = given[0] if given else (0, drawn[0])
    for rank, name in given:
        if name != agreed:
            raise InvalidArgumentError(
                f"rank {rank}: its run's name is {name!r}, and rank {first}'s is {agreed!r}; "
                "give all the same name, or none"
            )
    return str(agreed)
