"""A put of many thin boxes that cross each other's bounds holds the control thread of every node
for seconds, so a put of 16 bytes to another stream fails with `unavailable` in a healthy cluster.

Trigger: valid puts within the limits: eight ranks with 30,000 disjoint lines of four elements each,
along different axes of one array of 8 axes.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

import sluice
from lab import Lab, declaration, error_of, expect, filled

AXES, SIDE, LENGTH, RANKS, LINES = 8, 8, 4, 8, 30_000


def lines(directions: int) -> list[sluice.Piece]:
    pieces: list[sluice.Piece] = []
    random, used = np.random.default_rng(1), np.zeros((SIDE,) * AXES, bool)
    while len(pieces) < RANKS * LINES:
        start, along = random.integers(0, SIDE, AXES).tolist(), random.integers(directions)
        start[along] //= 2
        count = [LENGTH if axis == along else 1 for axis in range(AXES)]
        cells = used[tuple(slice(at, at + length) for at, length in zip(start, count, strict=True))]
        if not cells.any():
            cells[...] = True
            pieces.append(sluice.Piece("a", np.ones(count, "uint8"), tuple(start)))
    return pieces


def test_crossing_boxes_stall_every_node(lab: Lab, trigger: bool) -> None:
    cluster, pieces = lab.up("--memory", "1GiB", "--threads", 1), lines(AXES if trigger else 1)
    array = sluice.Array("a", "uint8", (SIDE,) * AXES, fill=0)
    layout = sluice.Declaration([array], participants=RANKS, consumers={"g": 1})
    odd, other = cluster.connect(), cluster.connect()

    def put_all() -> None:
        for rank in range(RANKS):
            odd.writer("odd", rank).put(0, pieces[rank::RANKS], layout, timeout=30)

    writer, reader, step, error = (
        other.writer("other"),
        other.reader("other", "g", timeout=3),
        0,
        None,
    )
    putting = ThreadPoolExecutor().submit(put_all)
    while not putting.done() and not error:
        error = error_of(partial(writer.put, step, filled(16), declaration(16), timeout=3))
        error = error or error_of(partial(reader.release, step))
        step += 1
    expect(error is None, f"another stream's call failed: {error}")
    putting.result()
