"""A step whose put has timed out, and which its model skips, holds up no later step that fits.

Trigger: no flash, and a backlog leaves too little for one large step. Small ones would fit.
"""

from functools import partial
from itertools import count

from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of


def test_skipped_step_stays_in_line(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 8)
    client = cluster.connect()
    client.writer("backlog").put(0, filled(100 * MIB), declaration(100 * MIB))
    model = client.writer("s")
    assert refusal_of(partial(model.put, 0, filled(100 * MIB), declaration(100 * MIB), timeout=1))
    if not trigger:
        cluster.sluice("abort", "s", 0).must()
    error = error_of(partial(model.put, 1, filled(MIB), declaration(MIB), timeout=10))
    expect(error is None, error)


def test_later_steps_leave_a_skipped_one_its_room(lab: Lab) -> None:
    client = lab.up("--nodes", 8).connect()
    client.writer("backlog").put(0, filled(100 * MIB), declaration(100 * MIB))
    model = client.writer("s")
    large = partial(model.put, 0, filled(100 * MIB), declaration(100 * MIB))
    assert refusal_of(partial(large, timeout=1))
    model.put(1, filled(4 * MIB), declaration(4 * MIB))
    for step in count(2):
        if refusal_of(partial(model.put, step, filled(4 * MIB), declaration(4 * MIB), timeout=3)):
            break
    client.reader("backlog", "g").next().release()
    error = error_of(partial(large, timeout=60))
    expect(error is None, error)
