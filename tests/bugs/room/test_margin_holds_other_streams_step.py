"""After a drain, a model of two streams deadlocks although memory holds a step of each.

Trigger: the two steps fit the nodes that stay only in stripes of full width, and a rank begins one
of them before the other can be finished.
Cause: `Admission::Offer` gives the first its margin for the loss of a host, and nothing takes a
margin back.
"""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug

HALF = 16 * MIB


@open_bug("margin_holds_other_streams_step")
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

    for ranks in writers.values():
        error = error_of(partial(ranks[0].put, 1, filled(HALF), declared, start=(0,), timeout=10))
        expect(error is None, error)
