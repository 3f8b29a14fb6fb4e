"""Steps that are cut into so many boxes that their records need a loan."""

from functools import partial
from itertools import count

import numpy as np

import sluice
from lab.steps import MIB, declaration, filled, refusal_of
from sluice import Client, Piece

BOXES_A_PUT, STEP = 10_000, 16 * MIB


def put_in_boxes(writer: sluice.Writer, step: int, boxes: int, size: int = STEP) -> None:
    """The boxes do not touch, and the first begins at 0."""
    pitch = size // boxes
    row = filled(pitch - 1)["a"]
    for first in range(0, boxes, BOXES_A_PUT):
        pieces = [
            sluice.Piece("a", row, (box * pitch,)) for box in range(first, first + BOXES_A_PUT)
        ]
        writer.put(step, pieces, declaration(size), seal=first + BOXES_A_PUT == boxes, timeout=20)


def fall_behind(writer: sluice.Writer, boxes: int, steps: int) -> None:
    """Step 1 has that many boxes and the others one. Ends after `steps`, or when memory is full."""
    writer.put(0, filled(STEP), declaration(STEP))
    put_in_boxes(writer, 1, boxes)
    for step in count(2):
        put = partial(writer.put, step, filled(STEP), declaration(STEP), timeout=10)
        if step == steps or refusal_of(put):
            return


def put_many_boxes(client: Client, stream: str, steps: int, ranks: int) -> None:
    """Each rank puts 20,000 boxes of one byte, which lie elsewhere in every step."""
    boxes, one = 20_000 * ranks, np.ones(1, np.uint8)
    writers = [client.writer(stream, rank) for rank in range(ranks)]
    declared = declaration(4 * boxes, participants=ranks, expected_bytes=boxes)
    for step in range(steps):
        starts = 4 * np.arange(boxes) + np.random.default_rng(step).integers(0, 4, boxes)
        for writer, own in zip(writers, starts.reshape(ranks, -1).tolist(), strict=True):
            writer.put(step, [Piece("a", one, (start,)) for start in own], declared)
    for writer in writers:
        writer.close()
