"""Silent nodes get no running rank blamed, and hold up no get of a step that has ended."""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import pytest

import sluice
from lab import Lab, Status, declaration, error_of, expect, filled
from sluice.errors import AlreadyFreedError, RetryableError


@contextmanager
def paused(nodes: list[Status]) -> Iterator[None]:
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


@pytest.mark.usefixtures("one_run")
def test_live_rank_blamed_among_paused_nodes(lab: Lab) -> None:
    """Producers that can reach the voters are not called lost while all other nodes are paused."""
    ranks = 200
    cluster = lab.up("--memory", "64MiB", "--nodes", 12)
    step = sluice.Declaration(
        [sluice.Array("a", "int64", (ranks,))],
        consumers={"g": 1},
        participants=ranks,
        fill_timeout=2,
    )
    writers = [cluster.connect().writer("s", rank) for rank in range(ranks)]
    for rank, writer in enumerate(writers):
        writer.put(0, {"a": np.zeros(1, np.int64)}, step, start=[rank])
    reader = cluster.connect().reader("s", "g")
    reader.next().release()
    reader.timeout = 12

    with paused([node for node in cluster.nodes() if not node["voter"]]):
        error = error_of(reader.next)
    expect(isinstance(error, RetryableError), error)


def trusted(status: Status) -> list[Status]:
    """The nodes that gets do not go around, apart from the leader."""
    return [node for node in status["nodes"] if node["ailment"] == "none" and not node["leader"]]


def test_freed_step_holds_observer(lab: Lab) -> None:
    """With a node silent, a get of a step that is freed meanwhile has its bytes or says so."""
    size = 24 << 20
    cluster = lab.up("--memory", "128MiB", "--nodes", 5)
    client = cluster.connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    observer = cluster.connect().observer("s", timeout=6)
    for number in range(30):  # The release must land during the get.
        writer.put(number, filled(size), declaration(size))
        victims = trusted(cluster.await_status(lambda now: now["protected"] and trusted(now)))
        with paused([victims[number % len(victims)]]):
            consumed, step = reader.open(number), observer.open(number)
            release = threading.Timer(0.001 * (number % 3), consumed.release)
            release.start()
            error = error_of(step["a"].read)
            release.join()
        expect(error is None or isinstance(error, AlreadyFreedError), error)
