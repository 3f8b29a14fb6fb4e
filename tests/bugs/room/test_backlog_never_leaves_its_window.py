"""A backlog with a monitor leaves room for the largest step that another stream has had."""

from functools import partial
from itertools import count

from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of

LARGE, SMALL = 80 * MIB, MIB


def test_backlog_never_leaves_its_window(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 8, "--flash", 0).connect()
    ocean, reader = client.writer("ocean"), client.reader("ocean", "g")

    def hand_over(step: int, size: int) -> None:
        ocean.put(step, filled(size), declaration(size))
        reader.next().release()

    hand_over(0, LARGE)
    hand_over(1, SMALL)
    if trigger:
        client.subscribe("ice", "monitor", max_lag=1)
    ice = client.writer("ice")  # Its reader is down.
    for step in count():
        if refusal_of(partial(ice.put, step, filled(4 * MIB), declaration(4 * MIB), timeout=5)):
            break

    error = error_of(partial(hand_over, 2, LARGE))
    expect(error is None, error)
