"""A drain begins although no node that could take its spilled steps has flash. It cannot end or be
undone, and the cluster is unprotected.

Trigger: a cluster of three with a backlog on flash is moved to new hosts, whose nodes were started
without --flash. With one such node the drain is rightly refused, naming the flash. With two it is
accepted, and exits with 75 at every repeat, blaming wide stripes.
Cause: src/core/steps/moves.cpp (CountForcedMoves) counts a fragment against a domain only if just
one could take it. Otherwise CheckCanEmpty counts the flash of every node, including those that
already hold the rest of each stripe.
"""

from lab import MIB, Lab, expect, noise


def test_drain_onto_nodes_without_flash_never_ends(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, "--flash", "300MiB")
    cluster.start_all()
    for step in range(24):
        cluster.put(step, noise(4 * MIB, step))
    for node in (3, 4) if trigger else (3,):
        cluster.start(node, "--flash", 0)
    cluster.await_protected(len(cluster.running()))
    drain = cluster.sluice("drain", 0, "--wait", 20)
    protected = cluster.reaches(lambda now: now["protected"], 10)
    expect(protected and drain.code != 75, f"protected: {protected}; {drain.err}")
