"""A rank that has gone past a cut-off step gets `incomplete` for it again at each of its restarts.

Promise: a reader's second Next gives up a step that a rewind has cut off (docs/model.md), and a
restarted consumer goes on at its oldest unreleased step (docs/restarting.md).
Trigger: the group has two ranks, and both call Next again after `incomplete`.
"""

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import IncompleteError


def test_passed_cut_off_step_comes_back(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    consumers = 2 if trigger else 1
    halves = declaration(2, participants=2, consumers={"g": consumers})

    def put(step: int, ranks: int) -> None:
        for rank in range(ranks):
            writer = client.writer("s", rank)
            writer.put(step, filled(1), halves, start=(rank,))
            writer.detach()

    put(0, ranks=1)
    client.rewind("s", 1)
    put(1, ranks=2)
    for rank in range(consumers):
        with client.reader("s", "g", rank) as reader:
            assert isinstance(error_of(reader.next), IncompleteError)
            reader.next().release()

    put(2, ranks=2)
    for rank in range(consumers):
        error = error_of(client.reader("s", "g", rank).next)
        expect(error is None, f"rank {rank} has released step 1, and now gets {error!r}")
