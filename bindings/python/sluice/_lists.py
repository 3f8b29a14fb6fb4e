"""The indices that a rank owns or wants along an axis."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import partial
from typing import SupportsIndex, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _native
from .errors import InvalidArgumentError


class IndexList(_native.IndexList):
    """Indices along an axis, in the order in which the data have them. Make it once.

    It takes the place of that axis's number in a `start`, or of its slice in an index. Indices
    count from 0. An entry of -1 is skipped: it does not count from the end. With `axes` above 1,
    the indices number the points of that many neighbouring axes, as `np.ravel_multi_index` does.
    """

    indices: NDArray[np.int64]
    axes: int

    def __init__(self, indices: ArrayLike, *, axes: int = 1) -> None:
        given = np.asanyarray(indices)
        if given.ndim != 1 or (given.size > 0 and given.dtype.kind not in "iu"):
            raise TypeError(
                f"an index list is one row of integers, not {given.dtype} of shape {given.shape}"
            )
        if given.dtype == np.uint64 and given.size > 0 and given.max() > np.iinfo(np.int64).max:
            raise InvalidArgumentError(f"{given.max()} is too large for an index")
        if hasattr(given, "mask"):
            raise InvalidArgumentError("the mask of an index list would be lost: use .filled(-1)")
        self.indices = np.array(given, np.int64)
        self.indices.flags.writeable = False
        self.axes = axes
        self._skips = bool((self.indices == -1).any())
        super().__init__(self.indices, axes)

    def __len__(self) -> int:
        return len(self.indices)

    def __repr__(self) -> str:
        return f"<sluice index list of {len(self)} entries>"

    def __reduce__(self) -> tuple[Callable[[], IndexList], tuple[()]]:
        return partial(IndexList, self.indices, axes=self.axes), ()


Start: TypeAlias = Sequence[SupportsIndex | IndexList] | IndexList
