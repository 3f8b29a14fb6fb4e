"""A late rank with many boxes gets the final error `too_large`, though the step fits when it is on
time and over half of memory is empty.

Trigger: one rank's part is cut much more finely than another's, as on a coast, and that other rank
runs ahead. The late rank's records need a loan from the memory for data, which is all promised to
later steps. The error blames the cut, and `puts_per_rank` is no cure. The model is left with an
oldest step that cannot be finished.
Cause: src/core/budget/loan.cpp (`Borrow`) takes only room that is neither used nor promised, and no
later step gives way to it, as they do to an oldest step's bytes. src/core/budget/metadata_room.cpp
(`Overgrown`) then calls the shortage final, since only the stream's own later steps hold the room.
"""

from functools import partial
from itertools import count

from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug, refusal_of
from sluice import Piece

HALF, BOXES, BOXES_A_PUT = 8 * MIB, 160_000, 10_000


@open_bug("late_ranks_boxes_get_too_large")
def test_late_ranks_boxes_get_too_large(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 8).connect()
    late, early = client.writer("s", 0), client.writer("s", 1)
    declared = declaration(2 * HALF, participants=2, fill_timeout=600)
    for step in count() if trigger else range(2):
        if refusal_of(partial(early.put, step, filled(HALF), declared, start=(HALF,), timeout=2)):
            break

    pitch = HALF // BOXES
    row = filled(pitch - 1)["a"]
    for first in range(0, BOXES, BOXES_A_PUT):
        pieces = [Piece("a", row, (box * pitch,)) for box in range(first, first + BOXES_A_PUT)]
        last = first + BOXES_A_PUT == BOXES
        error = error_of(partial(late.put, 0, pieces, declared, seal=last, timeout=30))
        expect(error is None, f"after {first} boxes: {error!r}")
