"""Puts the coordinates of an `xarray.Dataset`, which its items leave out."""

from __future__ import annotations

import threading
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass, field
from typing import Any

from . import _native
from ._model import Declaration
from .errors import CancelledError, InvalidArgumentError, RetryableError

_MOST_OPEN_STEPS = 1024
_MOST_SEALED_STEPS = 8  # Their seals may be repeated.


@dataclass
class Note:
    """What one put that does not seal has brought, or all adds of one draft."""

    offered: dict[str, Any] = field(default_factory=dict)  # By its Datasets.
    given: set[str] = field(default_factory=set)  # The arrays that the program has put itself.
    counts: bool = True  # Until the put is refused, or the draft ends.
    is_in_step: bool = False
    is_of_draft: bool = False

    def withdraw(self) -> None:
        self.counts = False

    def withdraw_if_refused(self, error: BaseException) -> None:
        """After any other error the put may have taken effect, and is to be repeated."""
        if isinstance(error, Exception) and not isinstance(error, RetryableError | CancelledError):
            self.withdraw()


@dataclass
class _Step:
    notes: list[Note] = field(default_factory=list)
    copies: dict[str, Any] = field(default_factory=dict)
    is_sealed: bool = False


class Coordinates:
    """A step's seal brings those that are declared and were not put, if it has one participant."""

    def __init__(self) -> None:
        self._in_parts: dict[int, _Step] = {}
        self._lock = threading.RLock()

    def for_draft(self, step: int) -> Note:
        """It takes the place of the step's earlier one, also if that was never dropped."""
        with self._lock:
            known = self._in_parts.get(step) if isinstance(step, Hashable) else None
            if known:
                known.notes = [note for note in known.notes if not note.is_of_draft]
        return Note(is_of_draft=True)

    def note(
        self, step: int, note: Note, offered: dict[str, Any], given: Sequence[_native.Piece]
    ) -> None:
        """For a put that does not seal."""
        with self._lock:
            known = self._in_parts.get(step) or self._begin(step)
            for name, values in offered.items():
                note.offered[name] = self._copy(known, name, values)
            note.given |= _names(given)
            if not note.is_in_step:
                known.notes.append(note)
            note.is_in_step, known.is_sealed = True, False

    @staticmethod
    def _copy(known: _Step, name: str, values: Any) -> Any:
        """Each of a step's many Datasets may offer the same coordinate."""
        last = known.copies.get(name)
        if last is None or last.dtype != values.dtype or not last.equals(values):
            known.copies[name] = values.copy()
        return known.copies[name]

    def _begin(self, step: int) -> _Step:
        known = self._in_parts[step] = _Step()
        sealed = [number for number, each in self._in_parts.items() if each.is_sealed]
        for old in {*sealed[:-_MOST_SEALED_STEPS], *list(self._in_parts)[:-_MOST_OPEN_STEPS]}:
            del self._in_parts[old]
        return known

    def for_seal(
        self,
        step: int,
        offered: dict[str, Any],
        given: Sequence[_native.Piece],
        declared: Callable[[], Declaration],
    ) -> list[_native.Piece]:
        known = self._in_parts.get(step, _Step())
        known.is_sealed = True
        earlier = (note.offered for note in known.notes if note.offered and note.counts)
        offered = {name: each[name] for each in (*earlier, offered) for name in each}
        if not offered:
            return []
        saved = (note.given for note in known.notes if note.counts)
        if not (lacking := offered.keys() - _names(given).union(*saved)):
            return []
        declaration = declared()
        names = [array.name for array in declaration.arrays if array.name in lacking]
        is_alone = declaration.participants == 1
        return [(name, _plain(name, offered[name]), None) for name in names if is_alone]


def coordinates_of(pieces: Any) -> dict[str, Any]:
    return dict(pieces.coords.variables) if hasattr(type(pieces), "coords") else {}


def _names(pieces: Sequence[_native.Piece]) -> set[str]:
    """The put refuses what is no piece."""
    return {str(piece[0]) for piece in pieces if isinstance(piece, tuple) and piece}


def _plain(name: str, values: Any) -> Any:
    """Dates have been decoded, so they need another hint than the put would give."""
    is_text = values.dtype == object and all(
        isinstance(each, str | bytes) for each in values.values.flat
    )
    if values.dtype.kind in "OMm" and not is_text:
        raise InvalidArgumentError(
            f"the coordinate '{name}' is declared, but holds {values.dtype} and no "
            "numbers: read it with decode_times=False, or put a dict of the arrays"
        )
    return values
