"""A model that leaves no core idle, and its fields."""

import multiprocessing
import time

import numpy as np
from numpy.typing import NDArray

FULL_RANKS, HOST_RANKS, HOST_MBIT = 4096, 128, 50_000
RANK_BYTES_PER_S = 2e12 / 25 / FULL_RANKS
Values = NDArray[np.float32]


class Work:
    """What a host's ranks do between outputs. Make it before they fork."""

    def __init__(self, ranks: int) -> None:
        self.arrivals = np.frombuffer(multiprocessing.RawArray("q", ranks), np.int64)
        self.scratch = np.linspace(0, 1, 4096)
        self.sines = 10_000

    def size(self, milliseconds: float) -> None:
        """Makes `compute` take so long on the caller's core."""
        began = time.thread_time()
        self.compute()
        self.sines = round(self.sines * milliseconds / 1e3 / (time.thread_time() - began))

    def compute(self) -> None:
        for _ in range(self.sines):
            np.sin(self.scratch)

    def meet(self, rank: int) -> None:
        """It spins, as MPI does."""
        self.arrivals[rank] += 1
        while self.arrivals.min() < self.arrivals[rank]:
            pass


class Fields:
    """The ranks' tiles lie side by side along the rows.

    They pack as an ocean model's fields do: 2.6 times with land, and 1.7 without.
    """

    def __init__(self, tile: tuple[int, int, int], ranks: int, count: int, sea: bool) -> None:
        self.tile, self.ranks = tile, ranks
        self.shape = (tile[0], tile[1] * ranks, tile[2])
        self.names = [f"field{number}" for number in range(count)]
        self.rank_bytes = count * 4 * int(np.prod(tile))
        level, y, x = np.indices((tile[0], tile[1] + ranks + count, tile[2]))
        waves = np.sin(x / 17 + y / 29) + np.cos(y / 13 - x / 41 + level / 9)
        values = 20 - level / 5 + waves + np.random.default_rng(62).normal(0, 0.04, level.shape)
        depth = 35 + 35 * np.sin(x / 23) * np.cos(y / 19)
        self.ocean = np.where(sea | (level < depth), values, 0).astype(np.float32)

    def of(self, rank: int) -> dict[str, Values]:
        return {name: self._field(rank, number) for number, name in enumerate(self.names)}

    def start(self, rank: int) -> tuple[int, int, int]:
        return 0, rank * self.tile[1], 0

    def check(self, name: str, step: int, whole: Values) -> None:
        for rank, tile in enumerate(np.split(whole, self.ranks, axis=1)):
            expected = self._field(rank, self.names.index(name))
            stamp(expected, step)
            if not np.array_equal(tile, expected):
                raise SystemExit(f"{name} of rank {rank} has a wrong value in step {step}")

    def _field(self, rank: int, number: int) -> Values:
        return self.ocean[:, rank + number : rank + number + self.tile[1]].copy()


def stamp(field: Values, step: int) -> None:
    """Changes every 16 KiB, so that a put that read the field late would be found out."""
    field.reshape(-1)[::4099] = 20 + step / 64
