"""A stream whose steps differ in size stops for as long as another stream's reader is down, though
it has a window and its own reader keeps up.

Trigger: no flash (or full flash), and one stream's reader stops. Another stream has small steps and
now and then a large one, such as hourly surface fields and a daily full field. The large step is
above one host's memory. It has been put and read before, memory holds several of it, and
`open_steps` is declared, so every duty in docs/guarantees.md is met.
Cause: src/core/windows/window.cpp (`NextStepOf`) sizes a window by the step that was declared last.
After one small step the room of the large one goes to the other stream's backlog, and never comes
back. A declared window counts steps of that size too.
"""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of
from sluice.errors import BackpressureError

LARGE, SMALL = 80 * MIB, 1 * MIB


def test_larger_step_waits_for_other_backlog(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 8, "--flash", 0).connect()
    ocean, reader = client.writer("ocean"), client.reader("ocean", "g")

    def hand_over(step: int, size: int) -> None:
        ocean.put(step, filled(size), declaration(size, open_steps=1), timeout=20)
        reader.next().release()

    for step, size in enumerate([LARGE, SMALL, LARGE, SMALL if trigger else LARGE]):
        hand_over(step, size)

    ice = client.writer("ice")  # Its reader is down.
    for step in range(200):
        full = refusal_of(partial(ice.put, step, filled(4 * MIB), declaration(4 * MIB), timeout=2))
        if full:
            break
    assert isinstance(full, BackpressureError)

    error = error_of(lambda: hand_over(4, LARGE))
    expect(error is None, f"a stream with no unread step waits for another's backlog: {error}")
