"""A new run must repeat a dead one's seal, even if that rank had put no box of its own."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect

ARRAYS = [
    sluice.Array("a", "float64", 2, fill=-1),
    sluice.Array("time", "float64", 1, shared=True, fill=-1),
]
LAYOUT = sluice.Declaration(ARRAYS, participants=2, consumers={"g": 1}, fill_timeout=2)


@pytest.mark.parametrize("name", ["time", "a"])
def test_dead_runs_seal_counts_for_new_run(lab: Lab, trigger: bool, name: str) -> None:
    cluster = lab.up("--nodes", 3)
    old = {"time": np.ones(1)} if name == "time" else {}
    crashed = cluster.connect().writer("s", 0, run="launch 1")
    crashed.put(0, old, LAYOUT)
    crashed.detach()
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "incomplete")

    client, twos = cluster.connect(), np.full(1, 2.0)
    writers = [client.writer("s", rank, run="launch 2") for rank in range(2)]
    writers[1].put(0, {"a": twos}, LAYOUT, start=(1,))
    refusal = error_of(lambda: writers[0].put(0, {name: twos} if trigger else old, LAYOUT))
    assert isinstance(refusal, sluice.errors.ConflictError) == trigger
    error = error_of(client.reader("s", "g").next)
    expect(isinstance(error, sluice.errors.IncompleteError) if trigger else error is None, error)
