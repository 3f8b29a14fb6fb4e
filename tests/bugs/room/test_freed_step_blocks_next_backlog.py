"""The records of a step that was freed, in a stream that is closed, stop the next job at its third
step, with memory and flash all but empty.

Trigger: an earlier job put a finely cut step, whose records needed a loan, and it was read and
released. The next job's analysis is behind, or starts only when the model has ended. The model's
puts get "the ledger is full until step 0 is released", and `status` blames the 12 KiB of that
model's own two steps. It lasts until some other step is freed.
Cause: src/core/budget/metadata_room.cpp (`FindMetadataRoom`) and `LoanToFill` in
src/core/budget/loan.cpp keep the step that was freed last, whatever its size and age, against any
backlog. The loan that covers it stays too, and leaves the ledger over seven eighths full.
"""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug
from lab.boxes import BOXES_A_PUT, put_in_boxes

MESH, SIZE = 8 * MIB, 4 * MIB


@open_bug("freed_step_blocks_next_backlog")
def test_freed_step_blocks_next_backlog(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 8, "--flash", "256MiB").connect()
    with client.writer("mesh") as mesh:
        put_in_boxes(mesh, 0, 160_000 if trigger else BOXES_A_PUT, MESH)
    client.reader("mesh", "g").next().release()

    ocean = client.writer("ocean")
    for step in range(10):
        error = error_of(partial(ocean.put, step, filled(SIZE), declaration(SIZE), timeout=70))
        expect(error is None, f"step {step} waits for the records of a freed step: {error!r}")
