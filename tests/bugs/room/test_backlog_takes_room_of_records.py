"""Another stream's backlog leaves the memory that a finely cut stream borrows for its records."""

from functools import partial
from itertools import count

from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of
from lab.boxes import put_in_boxes

MESH, BOXES, OTHER = 8 * MIB, 160_000, 4 * MIB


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
