"""A finely cut stream that has a window, and whose reader keeps up, stops for as long as another
stream's reader is down.

Trigger: no flash, or full flash. A stream has so many boxes or ranks that its records borrow
memory, and it has put such a step before. Between two of its steps another stream's backlog takes
the memory that was lent. No declaration can prevent that.
Cause: src/core/windows/window.cpp (`StepBytes`) counts only a step's data, although its loan is
taken on every node and can be many times that. The loan is repaid when the step is forgotten, and
src/core/budget/loan.cpp (`Borrow`) then finds nothing free.
"""

from functools import partial
from itertools import count

from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug, refusal_of
from lab.boxes import put_in_boxes

MESH, BOXES, OTHER = 8 * MIB, 160_000, 4 * MIB


@open_bug("backlog_takes_room_of_records")
def test_backlog_takes_room_of_records(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 8).connect()
    mesh, ocean = client.writer("mesh"), client.writer("ocean")
    put_in_boxes(mesh, 0, BOXES, MESH)
    client.reader("mesh", "g").next().release()
    ocean.put(0, filled(OTHER), declaration(OTHER))
    client.reader("ocean", "g").next().release()

    for step in count(1) if trigger else ():
        if refusal_of(partial(ocean.put, step, filled(OTHER), declaration(OTHER), timeout=2)):
            break

    error = error_of(partial(put_in_boxes, mesh, 1, BOXES, MESH))
    expect(error is None, f"the step that its reader needs next waits for the backlog: {error!r}")
