"""Readers and writers are told the truth about a step, and on time."""

import os
import signal
import time

import numpy as np

import sluice
from lab import Lab, declaration, error_of, expect, filled, open_bug, wait_until
from sluice.errors import BackpressureError, EndOfStreamError, IncompleteError, ProducerLostError


@open_bug("k11_given_up_steps_skipped")
def test_k11_given_up_steps_skipped(lab: Lab) -> None:
    """A rank that lags is told of every step that its group gave up, or gets some error."""
    steps = 300
    cluster = lab.up("--memory", "128MiB")
    client = cluster.connect()
    for step in range(steps):
        client.declare("s", step, declaration(1, consumers={"g": 2}, fill_timeout=0.05))
    wait_until(
        lambda: all(step["state"] == "incomplete" for step in cluster.status()["buffers"]),
        "every step to be incomplete",
    )
    for step in range(steps):
        client.reader("s", "g", 0).release(step)
    client.close_stream("s")

    slow = client.reader("s", "g", 1)
    told = 0
    while isinstance(error := error_of(slow.next), IncompleteError):
        assert error.step is not None
        slow.release(error.step)
        told += 1
    expect(told == steps or not isinstance(error, EndOfStreamError), f"it was told of {told}")


@open_bug("k13_get_after_rewind_returned")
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


@open_bug("k33_repeat_behind_next_put")
def test_k33_repeat_behind_next_put(lab: Lab) -> None:
    """A refused put can be repeated while its writer's next put waits for that step to go."""
    client = lab.up().connect()
    layout = declaration(1, queue_limit=1)
    writer = client.writer("s")
    writer.put(0, filled(1), layout)
    refused = writer.start_put(1, filled(1), layout, timeout=2)
    waiting = writer.start_put(2, filled(1), layout, timeout=10)
    assert isinstance(error_of(refused.wait), BackpressureError)
    client.reader("s", "g").release(0)

    told = error_of(lambda: writer.put(1, filled(1), layout, timeout=4))
    error_of(waiting.wait)
    expect(told is None, told)


@open_bug("k23_silent_node_delays_loss")
def test_k23_silent_node_delays_loss(lab: Lab) -> None:
    """A producer that dies while some node is paused is reported within the fill timeout."""
    cluster = lab.up("--nodes", 7)
    reader = cluster.connect().reader("s", "g")
    rank = lab.rank("""
        writer = client.writer("s")
        writer.put(0, filled(1), declaration(1, fill_timeout=2))
        print()
        input()
    """)
    reader.next().release()
    os.kill(next(node["pid"] for node in cluster.nodes() if not node["voter"]), signal.SIGSTOP)
    rank.kill()
    died_at = time.monotonic()

    assert isinstance(error_of(reader.next), ProducerLostError)
    took = time.monotonic() - died_at
    expect(took < 4, f"it took {took:.1f} s")
