"""No work in a client outlasts a lease or a timeout, or shuts out another call."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import sluice
from lab import MIB, Lab, declaration, error_of, eventually, expect, filled, shell


def test_holes_hang_past_timeout(lab: Lab) -> None:
    """A get that meets a hole, in a mesh whose levels were put apart, ends by its timeout."""
    cells, levels = 400_000, 4
    client = lab.up("--memory", "128MiB").connect()
    wet = sluice.IndexList(np.flatnonzero(np.random.default_rng(1).random(cells) < 0.7))
    temp = np.ones((len(wet), levels), "f4")
    mesh = sluice.Declaration([sluice.Array("temp", "f4", (cells, levels))], consumers={"g": 1})
    bands = [
        sluice.Piece("temp", temp[:, :1], (wet, 0)),
        sluice.Piece("temp", temp[:, 1:], (wet, 1)),
    ]
    client.writer("ocean").put(0, bands, mesh)
    reader = lab.rank("""
        step = client.reader("ocean", "g").next()
        step.timeout = 3
        print()
        error_of(lambda: step["temp"][:100])
    """)
    expect(eventually(lambda: reader.poll() is not None, 15), "the get outlasted its timeout")


@pytest.mark.usefixtures("one_run")
def test_list_check_loses_live_rank(lab: Lab) -> None:
    """A rank whose put is checking a large decomposition is not reported as missing."""
    cells, ranks = 80_000_000, 16
    cluster = lab.up("--memory", "512MiB")
    owner = np.random.default_rng(1).integers(ranks, size=cells, dtype="u1")
    lists = [sluice.IndexList(np.flatnonzero(owner == rank)) for rank in range(ranks)]
    mesh = declaration(cells, participants=ranks, fill_timeout=2)
    client = cluster.connect()
    last, last_values = cluster.connect().writer("s", ranks - 1), filled(len(lists[-1]))
    for rank, own in enumerate(lists[:-1]):
        client.writer("s", rank).put(0, filled(len(own)), mesh, start=(own,))
    put = last.start_put(0, last_values, mesh, start=(lists[-1],))
    # On a busy machine, the rank may really have been late until its put began.
    assert eventually(lambda: client.status().buffers[0].state != "incomplete")
    error = error_of(lambda: client.reader("s", "g").open(0))
    put.wait()
    expect(error is None, error)


def test_observers_starve_consumer(lab: Lab) -> None:
    """On a slow link, observers of an old step do not stop their host from getting a newer one."""
    size, observers = 8 * MIB, 8
    cluster = lab.up("--memory", "128MiB", "--threads", 1)
    client = cluster.connect()
    client.writer("grid").put(0, filled(size), declaration(size, consumers={}, keep_newest=True))
    client.writer("ocean").put(0, filled(size), declaration(size))
    shell(
        "ip link set lo mtu 9000; tc qdisc add dev lo root tbf rate 400mbit burst 128kb limit 16mb"
    )
    enough = threading.Event()
    reads: list[int] = []

    def observe() -> None:
        step = cluster.connect().observer("grid").latest()
        while not enough.is_set():
            reads.append(step["a"][...].size)

    with ThreadPoolExecutor(observers) as pool:
        try:
            for _ in range(observers):
                pool.submit(observe)
            assert eventually(lambda: len(reads) > 2 * observers)
            step = client.reader("ocean", "g", timeout=15).next()
            error = error_of(lambda: step["a"][...])
        finally:
            enough.set()
    expect(error is None, error)
