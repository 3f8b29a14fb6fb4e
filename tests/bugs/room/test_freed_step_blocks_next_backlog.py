"""The borrowed records of an earlier job's freed step do not stop the next job's backlog."""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled
from lab.boxes import BOXES_A_PUT, put_in_boxes

MESH, SIZE = 8 * MIB, 4 * MIB


def test_freed_step_blocks_next_backlog(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 8, "--flash", "256MiB").connect()
    with client.writer("mesh") as mesh:
        put_in_boxes(mesh, 0, 160_000 if trigger else BOXES_A_PUT, MESH)
    client.reader("mesh", "g").next().release()

    ocean = client.writer("ocean")
    for step in range(10):
        error = error_of(partial(ocean.put, step, filled(SIZE), declaration(SIZE), timeout=70))
        expect(error is None, f"step {step} waits for the records of a freed step: {error!r}")
