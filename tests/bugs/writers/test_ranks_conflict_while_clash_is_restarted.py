"""Two copies that have met leave nothing that stops the next start."""

from functools import partial

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_ranks_conflict_while_clash_is_restarted(lab: Lab, trigger: bool) -> None:
    """Both copies have ended. Two of the new ranks put before the third has opened."""
    cluster = lab.up("--nodes", 3)
    thirds = declaration(3, participants=3)

    def put(writer: sluice.Writer, rank: int) -> sluice.SluiceError | None:
        return error_of(partial(writer.put, 0, filled(1), thirds, start=(rank,)))

    first, second = ([cluster.connect().writer("s", rank) for rank in range(3)] for _ in range(2))
    assert isinstance(put(first[0], 0), sluice.errors.FencedError)
    for writer in first + second:
        error_of(writer.detach)

    again = [cluster.connect().writer("s", rank) for rank in range(2 if trigger else 3)]
    refusals = [put(writer, rank) for rank, writer in enumerate(again[:2])]
    expect(refusals == [None, None], refusals)
