"""After a drain, a model of two streams goes on, although the nodes that stay hold a step of each
only in stripes of full width."""

from functools import partial
from itertools import product

from lab import MIB, Lab, declaration, error_of, expect, filled

HALF = 16 * MIB


def test_margin_holds_other_streams_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 5)
    client = cluster.connect()
    declared = declaration(2 * HALF, participants=2, fill_timeout=600)
    writers = {name: [client.writer(name, rank) for rank in (0, 1)] for name in ("ice", "ocean")}
    for name, ranks in writers.items():
        for rank, writer in enumerate(ranks):
            writer.put(0, filled(HALF), declared, start=(rank * HALF,))
        client.reader(name, "g").release(0)
    if trigger:
        cluster.sluice("drain", 4, "--wait", 20)  # It may refuse.

    for step in (1, 2):
        for rank, ranks in product((0, 1), writers.values()):
            put = partial(ranks[rank].put, step, filled(HALF), declared, start=(rank * HALF,))
            error = error_of(partial(put, timeout=10) if (step, rank) == (1, 0) else put)
            expect(error is None, error)
        for name in writers:
            client.reader(name, "g").release(step)
