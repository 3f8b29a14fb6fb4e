"""Readers and writers are told the truth about a step, and on time."""

import time

import numpy as np

import sluice
from lab import Lab, error_of, expect


def test_k13_get_after_rewind_returned(lab: Lab) -> None:
    """A get of a shared array fails once its step has been discarded."""
    cluster = lab.up()
    client = cluster.connect()
    arrays = [sluice.Array("time", "int64", (1,), shared=True)]
    with client.writer("s") as writer:
        writer.put(0, {"time": np.array([7])}, sluice.Declaration(arrays, consumers={"g": 1}))
    step = client.reader("s", "g").next()
    cluster.connect().rewind("s", 0)
    time.sleep(1)  # A get that starts just after its open may miss the rewind.

    expect(error_of(lambda: step["time"][...]), "the discarded value was returned")
