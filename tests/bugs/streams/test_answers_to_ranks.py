"""Readers and writers are told the truth about a step, and on time."""

import os
import signal
import time

import numpy as np

import sluice
from lab import Lab, error_of, expect, open_bug
from sluice.errors import ProducerLostError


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


@open_bug("k23_silent_node_delays_loss")
def test_k23_silent_node_delays_loss(lab: Lab) -> None:
    """A producer that dies while two nodes are paused is reported within the fill timeout."""
    cluster = lab.up("--nodes", 7)
    reader = cluster.connect().reader("s", "g")
    rank = lab.rank("""
        writer = client.writer("s")
        writer.put(0, filled(1), declaration(1, fill_timeout=2))
        print()
        input()
    """)
    reader.next().release()
    for node in [node for node in cluster.nodes() if not node["voter"]][:2]:
        os.kill(node["pid"], signal.SIGSTOP)
    rank.kill()
    died_at = time.monotonic()

    assert isinstance(error_of(reader.next), ProducerLostError)
    took = time.monotonic() - died_at
    expect(took < 4, f"it took {took:.1f} s")
