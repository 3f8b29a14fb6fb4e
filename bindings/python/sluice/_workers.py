"""Variables that are unpickled, as by dask's workers."""

import functools
import os

from . import _native
from ._handle import Handle
from ._observer import Observer
from ._step import Origin, Step, Variable
from .errors import AlreadyFreedError


def observed_variable(
    origin: Origin, number: int, fingerprint: int, timeout: float | None, name: str
) -> Variable:
    return _step(os.getpid(), origin, number, fingerprint, timeout)[name]


# Tasks come by the thousand, and each brings its variable. A forked child needs its own.
@functools.lru_cache(maxsize=64)
def _step(
    process: int, origin: Origin, number: int, fingerprint: int, timeout: float | None
) -> Step:
    native = _client(process, origin.cluster_file, timeout).open_observer(origin.stream)
    step = Observer(Handle(native, "a worker's observer"), origin, timeout).open(number)
    if step._fingerprint != fingerprint:
        raise AlreadyFreedError(
            f"step {number} of stream '{origin.stream}' has been replaced since its variable was "
            "pickled: the stream was rewound, or the cluster is another"
        )
    return step


@functools.lru_cache(maxsize=4)
def _client(process: int, cluster_file: bytes, timeout: float | None) -> _native.Client:
    return _native.Client(cluster_file, timeout)
