"""A stream or an archive as one dataset, which other processes can find again."""

from __future__ import annotations

import functools
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import _native
from ._model import Array, Declaration, decode_array


class _Saved(NamedTuple):
    rows: bytes
    cluster_file: bytes | None  # None for an archive alone.
    timeout: float | None


class Dataset:
    """Its rows are fixed when it opens, also for whoever unpickles it."""

    def __init__(
        self,
        stream: str,
        archive: str | os.PathLike[str] | None,
        cluster: str | os.PathLike[str] | None,
        steps: tuple[int, int | None],
        timeout: float | None,
    ) -> None:
        named = os.fsdecode(cluster) if cluster else os.environ.get("SLUICE_CLUSTER", "")
        file = os.fsencode(named and Path(named).absolute()) if stream else None
        client = None if file is None else _native.Client(file, timeout)
        folder = os.fsencode(Path(archive).expanduser().absolute()) if archive else b""
        native = _native.Dataset(stream, folder, *steps, client, timeout)
        self.axis = native.axis()
        self.declaration = native.declaration(decode_array, Declaration)
        self.saved = _Saved(native.save(), file, timeout)
        self._own: tuple[int, _native.Dataset] | None = os.getpid(), native

    def __reduce__(self) -> tuple[object, ...]:
        return object.__new__, (Dataset,), {"saved": self.saved, "_own": None}

    def read(self, array: Array, ranges: Sequence[range]) -> NDArray[Any]:
        """The ranges ascend."""
        values = np.empty([len(each) for each in ranges], array.dtype)
        process = os.getpid()
        is_own = self._own is not None and self._own[0] == process
        native = self._own[1] if self._own and is_own else _restored(process, self.saved)
        if values.size:
            start, every = [each.start for each in ranges], [each.step for each in ranges]
            native.read([(array.name, values, start, every)])
        return values


# Tasks come by the thousand, and each brings its dataset. A forked child needs its own.
@functools.lru_cache(maxsize=64)
def _restored(process: int, saved: _Saved) -> _native.Dataset:
    file = saved.cluster_file
    return _native.Dataset(
        saved.rows, None if file is None else _native.Client(file, saved.timeout)
    )
