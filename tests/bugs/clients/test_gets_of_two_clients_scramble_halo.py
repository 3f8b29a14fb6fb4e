"""Threads with a client each may get tiles that share a halo, however the array was put.

Promise: a get returns exactly the bytes that were put. The changelog calls gets into overlapping
memory fixed, and docs/python.md advises a client for each thread.
"""

from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import numpy as np

import sluice
from lab import PATIENCE, Lab, expect

CELLS, HALO, RANKS, ROUNDS = 200_000, 10, 4, 200
TILES = [slice(0, CELLS // 2 + HALO), slice(CELLS // 2 - HALO, CELLS)]


def test_gets_of_two_clients_scramble_halo(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    layout = sluice.Declaration(
        [sluice.Array("t", "float64", CELLS)], participants=RANKS, consumers={"g": 2}
    )
    for rank, own in enumerate(np.split(np.random.default_rng(1).permutation(CELLS), RANKS)):
        with client.writer("s", rank) as model:
            model.put(0, {"t": own.astype(float)}, layout, start=[sluice.IndexList(own)])

    clients = [client, cluster.connect() if trigger else client]
    steps = [each.reader("s", "g", rank).next() for rank, each in enumerate(clients)]
    field, together = np.zeros(CELLS), Barrier(2, timeout=PATIENCE)

    def get(step: sluice.Step, tile: slice) -> None:
        together.wait()
        step.read_into({"t": field[tile]}, start=[tile.start])

    with ThreadPoolExecutor(2) as pool:
        for _ in range(ROUNDS):
            list(pool.map(get, steps, TILES))
            wrong = np.flatnonzero(field != np.arange(CELLS))
            outside = np.count_nonzero(np.abs(wrong - CELLS // 2) > HALO)
            expect(wrong.size == 0, f"{wrong.size} cells are wrong, {outside} outside the halo")
