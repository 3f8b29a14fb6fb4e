"""A late rank with many boxes finishes its step, though later steps have been promised all
memory."""

from functools import partial
from itertools import count

from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of
from sluice import Piece

HALF, BOXES, BOXES_A_PUT = 8 * MIB, 160_000, 10_000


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
