"""Puts on links that are too slow for their timeouts."""

import numpy as np

from lab import MIB, Lab, expect, shell, wait_until
from lab.steps import declaration, error_of, filled
from sluice.errors import BackpressureError, UnavailableError


def test_a_repeat_commits_the_array_as_it_is_then(lab: Lab) -> None:
    """The kernel may still be sending from the array when its put ends and the model changes it."""
    size, rng = 8 * MIB, np.random.default_rng(1)
    cluster = lab.up("--nodes", 4)
    client = cluster.connect()
    writer = client.writer("s")
    arrays = [filled(size, step + 1) for step in range(3)]
    for step, array in enumerate(arrays):
        shell("tc qdisc add dev lo root tbf rate 40mbit burst 256kb latency 50ms")
        put = writer.start_put(step, array, declaration(size), timeout=0.5)
        assert isinstance(error_of(put.wait), UnavailableError)
        if step == 0:
            array["a"][rng.integers(MIB)] ^= 1
        else:
            array["a"] ^= 0xFF
        client.status()  # Its answer comes behind what the link still held.
        if step == 2:
            array["a"] ^= 0xFF
        shell("tc qdisc del dev lo root")
        writer.put(step, array, declaration(size))
    cluster.kill(1)
    reader = client.reader("s", "g")
    for step, array in enumerate(arrays):
        expect(np.array_equal(reader.open(step)["a"][...], array["a"]), f"step {step} is wrong")


def test_busy_link_hides_backpressure(lab: Lab) -> None:
    """A put that gets no room says so, even while its host's other puts fill the link."""
    size = 16 * MIB
    client = lab.up("--memory", "128MiB").connect()
    held, other = client.writer("s"), client.writer("other")
    one_at_a_time = declaration(MIB, queue_limit=1)
    held.put(0, filled(MIB), one_at_a_time)
    waiting = held.start_put(1, filled(MIB), one_at_a_time, timeout=1)
    # The nodes share this link too, so the ledger must have the step before it is filled.
    wait_until(lambda: len(client.status().buffers) == 2, "the step waits")
    shell("tc qdisc add dev lo root tbf rate 8mbit burst 128kb limit 16mb")
    moving = other.start_put(0, filled(size), declaration(size))
    error = error_of(waiting.wait)
    shell("tc qdisc del dev lo root")
    moving.wait()
    expect(isinstance(error, BackpressureError), error)
