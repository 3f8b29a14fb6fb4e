"""Variables that are unpickled, as by dask's workers."""

import functools
import os
from collections.abc import Callable
from weakref import WeakValueDictionary

from . import _native
from ._handle import Handle
from ._model import Array
from ._observer import Observer
from ._step import Origin, Step, Variable, _Answer
from .errors import (
    AlreadyFreedError,
    EndOfStreamError,
    IncompleteError,
    NotYetError,
    ProducerLostError,
    RewoundError,
    SystemFailureError,
)

_REPLACED = "since its variable was pickled: the stream was rewound, or the cluster is another"


def observed_variable(
    origin: Origin, number: int, fingerprint: int, timeout: float | None, array: Array
) -> Variable:
    return Variable(_Unopened(origin, number, fingerprint, timeout), array)


class _Unopened(Step):
    """All that a variable needs of its step, which is opened only when it is read.

    An error while unpickling would end a pool's worker, and the task would never be answered.
    """

    def __init__(
        self, origin: Origin, number: int, fingerprint: int, timeout: float | None
    ) -> None:
        self.number, self.timeout = number, timeout
        self._origin, self._fingerprint = origin, fingerprint
        self._reads_to_come = WeakValueDictionary()

    @property
    def _handle(self) -> Handle[_native.Step]:  # type: ignore[override]
        place = (self._origin, self.number, self._fingerprint, self.timeout)
        return _step(os.getpid(), *place)._handle

    def _call(self, read: Callable[[_native.Step], _Answer]) -> _Answer:
        try:
            return super()._call(read)
        except (SystemFailureError, MemoryError):
            # A client that has run out of memory takes no more calls, and a worker has no other.
            _step.cache_clear()
            _client.cache_clear()
            raise


# Tasks come by the thousand, and each brings its variable. A forked child needs its own.
@functools.lru_cache(maxsize=64)
def _step(
    process: int, origin: Origin, number: int, fingerprint: int, timeout: float | None
) -> Step:
    client = _client(process, origin.cluster_file, origin.cluster_id, timeout)
    handle = Handle(client.open_observer(origin.stream), "a worker's observer")
    observer = Observer(handle, origin, timeout)
    name = f"step {number} of stream '{origin.stream}'"
    if number not in observer.steps():  # It was complete, so waiting would not bring it back.
        observer.timeout = 1 if timeout is None else min(timeout, 1)
    try:
        step = observer.open(number)
    except (NotYetError, IncompleteError, EndOfStreamError, ProducerLostError) as error:
        gone = RewoundError(f"{name} has been discarded {_REPLACED}")
        gone.step = number
        raise gone from error
    if step._fingerprint != fingerprint:
        raise AlreadyFreedError(f"{name} has been replaced {_REPLACED}")
    return step


# A client stays with its first cluster, so the next one in the same folder needs another.
@functools.lru_cache(maxsize=4)
def _client(
    process: int, cluster_file: bytes, cluster_id: str, timeout: float | None
) -> _native.Client:
    return _native.Client(cluster_file, timeout)
