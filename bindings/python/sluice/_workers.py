"""Finds a step again in a process that has unpickled it, as dask's workers do."""

import contextlib
import functools
import os
from typing import NamedTuple

from . import _native
from .errors import (
    AlreadyFreedError,
    DataLostError,
    EndOfStreamError,
    IncompleteError,
    NotYetError,
    ProducerLostError,
    RewoundError,
)

_REPLACED = "since it was pickled: the stream was rewound, or the cluster is another"


class Origin(NamedTuple):
    """Where a reader's or an observer's steps come from."""

    cluster_file: bytes
    cluster_id: str
    stream: str


class Place(NamedTuple):
    """All that another process needs to find one step, and to tell it from a later attempt's."""

    origin: Origin
    number: int
    fingerprint: int

    def __str__(self) -> str:
        return f"step {self.number} of stream '{self.origin.stream}'"


def observe(place: Place, timeout: float | None) -> _native.Step:
    """Opens that very step as an observer."""
    return _step(os.getpid(), place, timeout)


def forget_clients() -> None:
    """The next `observe` connects anew."""
    _step.cache_clear()
    _client.cache_clear()


# Tasks come by the thousand, and each brings its variable. A forked child needs its own.
@functools.lru_cache(maxsize=64)
def _step(process: int, place: Place, timeout: float | None) -> _native.Step:
    origin = place.origin
    client = _client(process, origin.cluster_file, origin.cluster_id, timeout)
    observer = client.open_observer(origin.stream)
    if place.number not in observer.steps(timeout):  # It was complete, so waiting is of no use.
        timeout = 1 if timeout is None else min(timeout, 1)
    try:
        step = _open_though_in_doubt(observer, place.number, timeout)
    except (NotYetError, IncompleteError, EndOfStreamError, ProducerLostError) as error:
        gone = RewoundError(f"{place} has been discarded {_REPLACED}")
        gone.step = place.number
        raise gone from error
    if step.fingerprint() != place.fingerprint:
        raise AlreadyFreedError(f"{place} has been replaced {_REPLACED}")
    return step


def _open_though_in_doubt(
    observer: _native.Observer, number: int, timeout: float | None
) -> _native.Step:
    """Each observer is told once of steps in doubt. Whoever opened the original has been told."""
    with contextlib.suppress(DataLostError):
        return observer.open(number, timeout)
    return observer.open(number, timeout)


# A client stays with its first cluster, so the next one in the same folder needs another.
@functools.lru_cache(maxsize=4)
def _client(
    process: int, cluster_file: bytes, cluster_id: str, timeout: float | None
) -> _native.Client:
    return _native.Client(cluster_file, timeout)
