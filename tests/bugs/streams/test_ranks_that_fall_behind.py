"""One rank of two misses steps, or puts them later than the other."""

import time

import pytest

from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of
from sluice.errors import NotYetError


@pytest.mark.parametrize("consumers", ["none", "retired"])
def test_unread_partial_steps_fill_memory(lab: Lab, consumers: str) -> None:
    """Steps that a rank has passed over, and that nobody will read, do not stop the model."""
    client = lab.up().connect()
    half = 5 * MIB  # The cluster holds two steps.
    readers = {"consumers": {}, "keep_newest": True} if consumers == "none" else {}
    layout = declaration(2 * half, participants=2, fill_timeout=1, **readers)
    steady, flaky = client.writer("s", 0), client.writer("s", 1)

    def put(step: int) -> None:
        steady.put(step, filled(half), layout, start=[0], timeout=15)
        if step not in {1, 3}:
            flaky.put(step, filled(half), layout, start=[half], timeout=15)

    put(0)
    if consumers == "retired":
        client.retire("s", "g")
    for step in range(1, 4):
        put(step)
    error = error_of(lambda: put(4))
    expect(error is None, error)


@pytest.mark.usefixtures("one_run")
def test_lagging_script_called_late(lab: Lab) -> None:
    """A missing rank's time starts again with each of its puts of an earlier step."""
    cluster = lab.up()
    steps = 8

    def put(step: int, rank: int) -> None:
        place = ["--participant", rank, "--offset", rank]
        cluster.sluice("put", "s", step, *place, "-", stdin=b"x").must()

    for step in range(steps):
        size = ["--bytes", 2, "--participants", 2, "--consumers", 1]
        cluster.sluice("declare", "s", step, *size, "--fill-timeout", "4s").must()
        put(step, 0)
    for step in range(steps - 1):
        time.sleep(1)  # Rank 1 computes.
        put(step, 1)
    got = cluster.get(steps - 1, wait=0.5)
    expect(got.code == 75, got)


@pytest.mark.usefixtures("one_run")
def test_catching_up_rank_stays_late(lab: Lab) -> None:
    """The same holds for a rank that was late once, and is putting again."""
    cluster = lab.up()
    layout = declaration(2, participants=2, fill_timeout=4)
    ahead, behind = cluster.connect().writer("s", 0), cluster.connect().writer("s", 1)
    for step in (0, 1):
        ahead.put(step, filled(1), layout, start=[0])
    cluster.await_status(lambda now: all(step["state"] == "incomplete" for step in now["buffers"]))

    behind.put(0, filled(1), layout, start=[1])
    time.sleep(1)  # The leader hears of that put.
    reader = cluster.connect().reader("s", "g")
    reader.next().release()
    reader.timeout = 0.5
    error = refusal_of(reader.next)
    expect(isinstance(error, NotYetError), error)
