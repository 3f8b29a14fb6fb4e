"""Decompositions to time, and the file that tells each rank its part. rank.c reads it."""

import json
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Indices: TypeAlias = NDArray[np.int64]
Triple: TypeAlias = tuple[int, int, int]


@dataclass(frozen=True, eq=False)
class Field:
    """`copies` arrays, whose points along `axes` axes from `axis` the writers own."""

    shape: Triple
    axis: int
    owned: Sequence[Indices]  # By writer.
    element_bytes: int = 4
    copies: int = 1
    every: int = 1
    axes: int = 1
    listed: bool = True  # If not, each writer's points are consecutive and put as a box.

    @property
    def points(self) -> int:
        return math.prod(self.shape[self.axis : self.axis + self.axes])

    @property
    def fused(self) -> list[int]:
        return [*self.shape[: self.axis], self.points, *self.shape[self.axis + self.axes :]]

    @property
    def written_points(self) -> int:
        return sum(map(len, self.owned))

    def in_blocks(self) -> "Field":
        """The same bytes from each writer, as one box."""
        ends = np.cumsum([len(own) for own in self.owned])
        owned = [np.arange(end - len(own), end) for own, end in zip(self.owned, ends, strict=True)]
        padding = 3 - len(self.fused)
        first, second, third = [1] * padding + self.fused
        shape = (first, second, third)
        return replace(
            self, shape=shape, axis=self.axis + padding, owned=owned, axes=1, listed=False
        )


@dataclass(frozen=True)
class Case:
    fields: Sequence[Field]
    steps: int
    readers: int  # Each gets a band of every array, across the writers' lists.
    level_readers: int = 0  # Each of these gets some levels of the first array that has levels.
    repartition: bool = False  # The readers own random points instead.

    @property
    def writers(self) -> int:
        return len(self.fields[0].owned)

    @property
    def period(self) -> int:
        return math.lcm(*(each.every for each in self.fields))

    @property
    def step_bytes(self) -> float:
        """Written, on average."""
        return sum(
            math.prod(f.shape) / f.points * f.written_points * f.element_bytes * f.copies / f.every
            for f in self.fields
        )

    def in_blocks(self) -> "Case":
        return replace(self, fields=[each.in_blocks() for each in self.fields], repartition=False)

    def write_ranks(self, folder: Path) -> list[Path]:
        """A file for each writer, then for each reader."""
        ranks = [(True, rank) for rank in range(self.writers)]
        ranks += [(False, rank) for rank in range(self.readers + self.level_readers)]
        folder.mkdir()
        for number, (is_writer, rank) in enumerate(ranks):
            (folder / str(number)).write_bytes(b"".join(_RankFile(self, is_writer, rank).parts()))
        return [folder / str(number) for number in range(len(ranks))]


def _words(*numbers: int) -> bytes:
    return np.array(numbers, np.int64).tobytes()


def _band(extent: int, rank: int, ranks: int) -> Indices:
    return np.arange(extent * rank // ranks, extent * (rank + 1) // ranks)


@dataclass
class _RankFile:
    case: Case
    is_writer: bool
    rank: int
    lists: dict[bytes, int] = field(default_factory=dict)
    pieces: list[bytes] = field(default_factory=list)

    def parts(self) -> Iterator[bytes]:
        case, first_array = self.case, 0
        for each in case.fields:
            self._add(each, first_array)
            first_array += each.copies
        readers = case.readers + case.level_readers
        yield _words(self.is_writer, self.rank, case.writers, readers, case.steps, case.period)
        yield _words(first_array, len(self.lists), len(self.pieces))
        for each in case.fields:
            has_holes = each.written_points < each.points
            yield _words(each.element_bytes, each.every, has_holes, *each.shape) * each.copies
        yield from self.lists
        yield from self.pieces

    def _add(self, each: Field, first_array: int) -> None:
        case, copies = self.case, each.copies
        listed = each.listed if self.is_writer else case.repartition
        shape = each.fused if listed else list(each.shape)
        chosen = [np.arange(extent) for extent in shape]
        if self.is_writer:
            chosen[each.axis] = each.owned[self.rank]
        elif self.rank < case.readers:
            chosen[each.axis] = _band(shape[each.axis], self.rank, case.readers)
            if listed:
                order = np.random.default_rng(each.points).permutation(each.points)
                chosen[each.axis] = order[chosen[each.axis]]
        elif each is next(other for other in case.fields if other.axis < 2):
            chosen[2], copies = _band(shape[2], self.rank - case.readers, case.level_readers), 1
        else:
            return
        if not all(map(len, chosen)):
            return
        start, number = [int(along[0]) for along in chosen], -1
        if listed:
            start[each.axis], indices = 0, chosen[each.axis].astype(np.int64)
            encoded = _words(each.axes, len(indices)) + indices.tobytes()
            number = self.lists.setdefault(encoded, len(self.lists))
        padding = [0] * (3 - len(shape))
        place = _words(len(shape), number, each.axis, *start, *padding, *map(len, chosen), *padding)
        same_as, terms = _words(len(self.pieces)), _terms(each, shape, chosen)
        for copy in range(copies):
            self.pieces.append(_words(first_array + copy) + place + same_as + terms * (copy == 0))


def _terms(each: Field, shape: list[int], chosen: list[Indices]) -> bytes:
    """The columns are the levels, if those come last, and otherwise the writers' points."""
    offsets = [along * math.prod(shape[axis + 1 :]) for axis, along in enumerate(chosen)]
    split = each.axis if each.axis + each.axes == 3 else each.axis + 1
    rows, columns = (
        np.ravel(sum(np.ix_(*some), np.int64(0))) for some in (offsets[:split], offsets[split:])
    )
    written = np.ones(len(columns), bool)
    if each.written_points < each.points:
        written = np.isin(columns, np.concatenate(each.owned))
    terms = (rows * 0x9E3779B1, columns * 0x9E3779B1, written * 0xFFFFFFFF)
    return _words(len(rows), len(columns)) + bytes(np.concatenate(terms).astype(np.uint32).data)


def dealt(points: int, ranks: int, *, run: int = 1, skew: float = 0) -> list[Indices]:
    """Deals runs of 1 to 2 * run - 1 points out at random. Each rank has its own in any order."""
    random = np.random.default_rng(points)
    shares = np.arange(1, ranks + 1) ** -float(skew)
    owners = random.choice(ranks, points, p=shares / shares.sum())
    owners = np.repeat(owners, random.integers(1, 2 * run, points))[:points]
    return [random.permutation(np.flatnonzero(owners == rank)) for rank in range(ranks)]


def from_workload(path: Path, steps: int) -> Case:
    """For a workload of `sluice bench` whose arrays are cells by levels."""
    workload: dict[str, Any] = json.loads(path.read_text())
    producers, (bands, levels) = workload["producers"], workload["consumers"]
    fields = []
    for array in workload["arrays"]:
        cells, depth = array["shape"]
        owned = dealt(cells, producers["grid"][0], run=producers["scatter"], skew=producers["skew"])
        shape, axis = ((1, cells, depth), 1) if depth > 1 else ((1, 1, cells), 2)
        size = np.dtype(array["dtype"]).itemsize
        fields.append(Field(shape, axis, owned, size, array["copies"], array.get("every", 1)))
    return Case(fields, steps, bands["grid"][0], levels["grid"][1])
