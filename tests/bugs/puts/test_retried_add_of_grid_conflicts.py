"""A restarted rank's buffered add of its grid succeeds after a timeout."""

import time

import numpy as np

import sluice
from lab import THREE, Lab, error_of, expect

CELLS = 100_000
LAYOUT = sluice.Declaration(
    [
        sluice.Array("depth", "float64", CELLS, fixed=True),
        sluice.Array("mask", "float64", 4, fixed=True),
        sluice.Array("t", "float64", 4),
    ],
    consumers={"g": 1},
)
GRID, MASK, FIELD = {"depth": np.arange(1.0 * CELLS)}, {"mask": np.ones(4)}, {"t": np.ones(4)}


def test_retried_add_of_grid_conflicts(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    client = cluster.connect()
    model = client.writer("s", run="model")
    for step in range(2):
        with model.begin(step, LAYOUT) as draft:
            if step == 0:
                draft.add(GRID, buffer=8 * CELLS)
                draft.add(MASK)
            draft.add(FIELD)

    draft = client.writer("s", run="model").begin(1, LAYOUT)
    if trigger:
        cluster.pause(*THREE)
    draft.add(GRID, buffer=8 * CELLS, timeout=2 if trigger else 60)
    if trigger:
        time.sleep(4)  # Nothing tells a program that the add has timed out.
        cluster.resume(*THREE)
        cluster.await_protected()

    def finish() -> None:
        draft.add(MASK)
        draft.add(FIELD)
        draft.seal()

    error = error_of(finish)
    expect(error is None, error)
