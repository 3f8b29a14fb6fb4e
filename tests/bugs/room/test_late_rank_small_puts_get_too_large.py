"""A late rank that puts its part of an admitted step in small pieces gets the final error
`too_large`, because the punctual ranks have filled memory with later steps.

Trigger: a rank that is late while the others run ahead, with nothing declared. One rank is late,
and makes a put for each level or array. The step fits the cluster even so, as the control shows.
Flash is no help, since the later steps are unfinished. The only way on is a rewind.
Cause: src/core/windows/window.cpp (`ForUnknownCut`) keeps room for small puts only until the first
rank has sealed, so later steps are admitted on the cut of the punctual ranks.
src/core/windows/promise.cpp (`CheckStillFits`) then refuses the oldest step for good.
"""

from functools import partial
from itertools import count

from lab import KIB, MIB, Lab, declaration, error_of, expect, filled, refusal_of

RANKS, PIECE, PIECES, LATER_PART = 4, 100 * KIB, 675, 10 * MIB


def test_late_rank_small_puts_get_too_large(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 14).connect()
    late, *punctual = [client.writer("s", rank) for rank in range(RANKS)]

    def put_punctually(step: int, part: int) -> bool:
        declared = declaration(RANKS * part, participants=RANKS, fill_timeout=600)
        return not any(
            refusal_of(
                partial(writer.put, step, filled(part), declared, start=(rank * part,), timeout=5)
            )
            for rank, writer in enumerate(punctual, 1)
        )

    assert put_punctually(0, PIECE * PIECES)
    for step in count(1) if trigger else ():
        if not put_punctually(step, LATER_PART):
            break

    first = declaration(RANKS * PIECE * PIECES, participants=RANKS, fill_timeout=600)
    for index in range(PIECES):
        put = partial(late.put, 0, filled(PIECE), first, start=(index * PIECE,), timeout=30)
        error = error_of(partial(put, seal=index == PIECES - 1))
        expect(error is None, f"put {index} of the late rank: {error!r}")
    with client.reader("s", "g").next() as read:
        assert read["a"][:PIECE].tobytes() == filled(PIECE)["a"].tobytes()
        read.release()
