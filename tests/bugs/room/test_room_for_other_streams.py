"""A backlog, or a dead node, must not take the room of a step that a reader needs next."""

import itertools
import time
from functools import partial

import numpy as np

import sluice
from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of
from sluice.errors import BackpressureError


def run_ahead(writer: sluice.Writer, size: int) -> None:
    """Puts steps until the cluster holds the writer back."""
    for step in itertools.count():
        put = partial(writer.put, step, filled(size), declaration(size), timeout=3)
        if error := refusal_of(put):
            assert isinstance(error, BackpressureError)
            return


def test_open_steps_block_next(lab: Lab) -> None:
    """A reader that keeps a step open, to compare it with the next, gets that next one."""
    size = 16 * MIB  # Sixteen fit.
    client = lab.up("--memory", "256MiB").connect()
    ice, ocean = client.writer("ice"), client.writer("ocean")
    ice.put(0, filled(size), declaration(size))
    kept_open = client.reader("ice", "g").next()
    run_ahead(ocean, size)

    refusal = error_of(lambda: ice.put(1, filled(size), declaration(size), timeout=10))
    expect(refusal is None, refusal)
    kept_open.release()


def test_node_death_takes_other_streams_room(lab: Lab) -> None:
    """The room that a backlog leaves to another stream outlasts the repair of a dead node."""
    size = 24 * MIB
    cluster = lab.up("--memory", "128MiB", "--nodes", 6)
    client = cluster.connect()
    ice, ocean = client.writer("ice"), client.writer("ocean")
    ice.put(0, filled(size), declaration(size))
    client.reader("ice", "g").next().release()
    run_ahead(ocean, 8 * MIB)
    cluster.kill(5)
    cluster.await_status(lambda status: status["nodes"][5]["state"] == "dead")
    cluster.reaches(lambda status: status["protected"], seconds=15)

    refusal = error_of(lambda: ice.put(1, filled(size), declaration(size), timeout=10))
    expect(refusal is None, refusal)


def test_repair_takes_other_streams_room(lab: Lab) -> None:
    """The same when the backlog has filled flash, so that repair can only bring it into memory."""
    size = 8 * MIB
    cluster = lab.up("--nodes", 4, "--flash", "100MiB")
    client = cluster.connect()
    ice = client.writer("ice")
    ice.put(0, filled(size), declaration(size))
    client.reader("ice", "g").next().release()
    run_ahead(client.writer("ocean"), size)
    cluster.kill(1)
    cluster.await_status(lambda status: status["nodes"][1]["state"] == "dead")
    repaired = [-2, -1]
    while repaired[-1] != repaired[-2]:
        time.sleep(6)  # Longer than a round of adoptions.
        repaired.append(sum(node["repaired_bytes"] for node in cluster.status()["nodes"]))

    refusal = error_of(lambda: ice.put(1, filled(size), declaration(size), timeout=20))
    expect(refusal is None, refusal)


def test_dead_node_stalls_fitting_step(lab: Lab) -> None:
    """A step is either refused as too large, or can still be put after one node has died."""
    cluster = lab.up("--memory", "128MiB", "--nodes", 5)
    client = cluster.connect()
    # With its parity, a step takes 56% of five nodes and 79% of four.
    size = int(2.1 * client.status().nodes[0].usage.memory_capacity)
    model = client.writer("sea")
    if refusal := error_of(lambda: model.put(0, filled(size), declaration(size))):
        assert isinstance(refusal, sluice.errors.TooLargeError)
        return
    client.reader("sea", "g").next().release()
    cluster.kill(4)
    cluster.await_status(lambda status: status["nodes"][4]["state"] == "dead")

    refusal = error_of(lambda: model.put(1, filled(size), declaration(size), timeout=15))
    expect(refusal is None, refusal)


def test_ended_pins_fill_ledger(lab: Lab) -> None:
    """Steps that a large group has read and released leave room for a small group to lag."""
    size, ranks = 8192, 512
    client = lab.up().connect()
    layout = declaration(size, consumers={"analysis": ranks, "archive": 1})
    model = client.writer("sea")
    readers = [client.reader("sea", "analysis", rank) for rank in range(ranks)]

    def put_and_analyse() -> None:
        for step in range(50):
            model.put(step, filled(size), layout, timeout=10)
            for opened in [reader.next() for reader in readers]:
                opened.release()

    refusal = error_of(put_and_analyse)
    expect(refusal is None, refusal)


def test_loan_never_evicts(lab: Lab) -> None:
    """A backlog that is on flash makes way for the records of another stream's oldest step."""
    boxes, boxes_per_put = 150_000, 5_000
    client = lab.up("--nodes", 6, "--flash", "1GiB").connect()
    ice, ocean = client.writer("ice"), client.writer("ocean")
    for step in range(80):
        ocean.put(step, filled(2 * MIB), declaration(2 * MIB))

    def put_finely() -> None:
        data = np.ones(8, np.uint8)
        for first in range(0, boxes, boxes_per_put):
            end = first + boxes_per_put
            pieces = [sluice.Piece("a", data, (16 * box,)) for box in range(first, end)]
            ice.put(0, pieces, declaration(16 * boxes), seal=end == boxes, timeout=15)

    refusal = error_of(put_finely)
    expect(refusal is None, refusal)
