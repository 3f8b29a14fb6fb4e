"""What the nodes can tell of an array without sending its values."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

from ._access import Access
from ._model import Array
from ._selection import Index, box_of


@dataclass(frozen=True)
class Statistics:
    """Of the values as they are stored, without those that `to_xarray` would give as NaN."""

    count: int
    """If it is 0, the others are NaN."""
    min: float
    """An exact int for an array of integers, as is `max`."""
    max: float
    mean: float


def statistics_of(access: Access, regions: Sequence[tuple[Array, Index]]) -> list[Statistics]:
    boxes = [(array.name, *box_of(array, index)) for array, index in regions]
    found = access.call(lambda native: native.statistics(boxes, access.timeout))
    answers = []
    for (array, _), (count, floats, integers, mean) in zip(regions, found, strict=True):
        extremes = integers if count and array.dtype.kind in "iub" else floats
        least, most = (each % 2**64 if array.dtype.kind == "u" else each for each in extremes)
        answers.append(Statistics(count, least, most, mean))
    return answers
