"""The steps of the store that record_racked_store.py made."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray
from stored_clusters import HOME

import sluice

RUN = "recorded"
RACKS = 3
HALF = 32_768
TRACERS = [f"tracer{number}" for number in range(6)]
WHOLE_STEPS = range(10)
UNFINISHED = 10
QUOTA = 12 << 20
ARCHIVED_DAYS = 45
EXPORT = HOME / "cluster-export"
DAYS = HOME / "cluster-days"
MONTHS = HOME / "cluster-months"
ARCHIVES = [
    ["archive", "climate", "--to", DAYS],
    ["archive", "climate", "--to", MONTHS, "--group=monthly", "--mean=month", "--max=month"],
]

OCEAN = sluice.Declaration(
    [
        sluice.Array("time", "float64", shared=True),
        sluice.Array("depth", "float32", 2 * HALF, fixed=True),
        sluice.Array("mask", "int8", 2 * HALF, fixed=True),
        *(sluice.Array(name, "float32", 2 * HALF) for name in TRACERS),
    ],
    participants=2,
    consumers={"g": 1},
    fill_timeout=3600,
)
GRID: dict[str, NDArray[np.generic]] = {
    "depth": np.arange(2 * HALF, dtype=np.float32) // 1024,
    "mask": (np.arange(2 * HALF) // 4096 % 2).astype(np.int8),
}


def tracers(step: int) -> dict[str, NDArray[np.generic]]:
    ramp = np.arange(2 * HALF, dtype=np.float32) // 512
    return {name: ramp + 1000 * step + 100 * place for place, name in enumerate(TRACERS)}


def part(rank: int, name: str, whole: NDArray[np.generic]) -> list[sluice.Piece]:
    return [sluice.Piece(name, whole[rank * HALF :][:HALF], (rank * HALF,))]


def put_ocean(
    writer: sluice.Writer, rank: int, step: int, *, grid: bool, seal: bool = True
) -> None:
    """Rank 0 uses a draft, and rank 1 a put for each array. So each seals only with its last."""
    arrays = (GRID if grid else {}) | tracers(step)
    calls = [[sluice.Piece("time", float(step))], *(part(rank, *each) for each in arrays.items())]
    if rank == 0:
        with writer.begin(step, OCEAN) as draft:
            for pieces in calls:
                draft.add(pieces)
        return
    started = [writer.start_put(step, pieces, OCEAN, seal=False) for pieces in calls[:-1]]
    for put in started:
        put.wait()
    if seal:
        writer.put(step, calls[-1], OCEAN)


def climate(day: int) -> NDArray[np.float32]:
    return np.array([day**2, 0.5, -999], np.float32)


def put_climate(client: sluice.Client, days: Iterable[int]) -> sluice.Writer:
    """The steps name no consumer."""
    arrays = [
        sluice.Array("time", "float64", units="days since 2026-01-01", shared=True),
        sluice.Array("area", "float32", 3, dims="x", fixed=True),
        sluice.Array("t", "float32", 3, dims="x", fill=-999, units="K"),
    ]
    writer = client.writer("climate")
    for day in days:
        area = np.array([1, 2, 3], np.float32)
        pieces = {"time": np.array(day + 0.5), "area": area, "t": climate(day)}
        writer.put(day, pieces, sluice.Declaration(arrays))
    return writer
