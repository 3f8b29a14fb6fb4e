"""A put that waits for room soon hears that its rank was taken over.

Trigger: over a thousand puts wait at one gateway, several of them from one client for one step, and
one of those ranks is opened elsewhere.
"""

import time

from lab import Lab, declaration, error_of, eventually, expect, filled
from sluice.errors import FencedError

RANKS = 1500  # A gateway keeps about 1,100 calls waiting.


def test_sleeping_put_hears_of_fence_late(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--memory", "128MiB")
    model, ranks = cluster.connect(), RANKS if trigger else 10
    writers = [model.writer("s", rank) for rank in range(ranks)]
    writers[0].put(0, filled(1), declaration(1))
    held = declaration(ranks, participants=ranks, queue_limit=1)
    puts = [
        writer.start_put(1, filled(1), held, start=(rank,), timeout=None)
        for rank, writer in enumerate(writers)
    ]
    time.sleep(2)  # Nothing shows that they have been turned away.
    successor = cluster.connect().writer("s", ranks - 1)
    expect(eventually(puts[-1].done, 8), "the put still waits, 8 s after it was fenced")
    assert isinstance(error_of(puts[-1].wait), FencedError)
    successor.detach()
