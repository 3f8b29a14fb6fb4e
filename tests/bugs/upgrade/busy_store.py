"""The steps of the stores that record_busy_stores.py made."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray
from stored_clusters import HOME

import sluice

PACKED_STEPS = range(12)
PACKED_SHAPE = (512, 1024)
BACKLOG = range(24)
QUOTA = 8 << 20
HOURS_A_DAY = 4
ARCHIVED_HOURS = 6
EXPORT = HOME / "cluster-export"
HOURS = HOME / "cluster-hours"
DAYS = HOME / "cluster-days"
ARCHIVES = [
    ["archive", "weather", "--to", HOURS],
    ["archive", "weather", "--to", DAYS, "--group=daily", f"--mean={HOURS_A_DAY}", "--max=4"],
]


def field(step: int) -> NDArray[np.float32]:
    """It is smooth and has land, so it packs."""
    ripples = np.resize((step + np.arange(4096)) ** 3 % 4093, PACKED_SHAPE)
    values: NDArray[np.float32] = (280 + step + ripples / 2**15).astype(np.float32)
    values[:, :300] = -999
    return values


def history(step: int) -> str:
    """An attribute so long that its step's catalog leaves the ledger."""
    return f"{step:8}" * 10_000


def weather(hour: int) -> dict[str, NDArray[np.generic]]:
    return {
        "t": np.array([hour**2, 0.5, -999], np.float32),
        "rain": np.array([hour, 7, 1000 * hour], np.int32),
    }


def put_weather(client: sluice.Client, stream: str, hours: Iterable[int]) -> sluice.Writer:
    """The steps name no consumer."""
    arrays = [
        sluice.Array("t", "float32", (3,), fill=-999, units="K"),
        sluice.Array("rain", "int32", (3,)),
    ]
    writer = client.writer(stream)
    for hour in hours:
        writer.put(hour, weather(hour), sluice.Declaration(arrays))
    return writer
