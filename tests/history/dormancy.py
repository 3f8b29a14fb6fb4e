"""Keeps the ledger crowded with finished streams, so that any other that pauses goes dormant."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count, pairwise

from .cluster import LocalCluster, run_sluice
from .record import CROWD, Record

CALLERS = 6  # Each call waits for the disks.
NAME_BYTES = 250


@contextmanager
def crowded(cluster: LocalCluster) -> Iterator[None]:
    stop = threading.Event()

    def add_streams(caller: int) -> None:
        names = (f"{CROWD}{caller}-{number}".ljust(NAME_BYTES, "_") for number in count())
        while not stop.is_set():
            words = next(names), "0", f"--cluster={cluster.file}", "--wait=2"
            run_sluice(cluster.sluice, "rewind", *words)

    with ThreadPoolExecutor(CALLERS) as pool:
        callers = pool.map(add_streams, range(CALLERS))
        try:
            yield
        finally:
            stop.set()
        list(callers)


def times_dormant(record: Record) -> int:
    """How often the status stopped listing a stream, which it later listed again."""
    statuses = (status for _, status in record.events("status") if status["quorum"])
    listed = [set(status["streams"]) for status in statuses]
    seen: set[str] = set()
    returns = 0
    for before, now in pairwise(listed):
        seen |= before
        returns += len((now - before) & seen)
    return returns
