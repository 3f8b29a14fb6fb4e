"""Iterators of pieces yield only once, so a call that repeats one would go without its pieces."""

import sys
from collections.abc import Iterator

from .errors import InvalidArgumentError

# By id: those whose call has not succeeded. Most kinds of iterator allow no weak reference.
_unfinished: dict[int, object] = {}
_OURS = 2  # References to one that the program has dropped: the dict's, and getrefcount's.


def begin_use(pieces: object) -> None:
    """Refuses an iterator that an earlier call has drawn from, unless that call succeeded."""
    if not isinstance(pieces, Iterator):
        return
    if id(pieces) in _unfinished:
        raise InvalidArgumentError(
            "an earlier call has used up this iterator: make it anew, or pass a list"
        )
    for key in list(_unfinished):
        if sys.getrefcount(_unfinished.get(key)) <= _OURS:
            _unfinished.pop(key, None)
    _unfinished[id(pieces)] = pieces


def end_use(pieces: object) -> None:
    """The call has succeeded, so nothing will repeat it."""
    _unfinished.pop(id(pieces), None)
