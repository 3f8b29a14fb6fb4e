"""A drain begins although the other nodes have no memory for the node's steps. It cannot end or be
undone, and the cluster is unprotected.

Trigger: a cluster of five without flash holds a backlog, and is shrunk to three. The second drain
is accepted, fills the three nodes to the brim, and exits with 75 at every repeat, blaming "steps
that are striped over more hosts than stay", which none is. `status` says NOT protected until steps
are released or a node is added. No step was lost.
Cause: src/core/steps/moves.cpp (CheckCanEmpty) checks failure domains and flash, and never memory.
"""

from lab import MIB, Lab, expect, noise


def test_drain_without_memory_never_ends(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 5, "--data-fragments", 2)
    for step in range(64 if trigger else 30):
        if cluster.try_put(step, noise(MIB, step), wait=10).code != 0:
            cluster.sluice("abort", "s", step)  # Fewer fit if a node has been shunned.
            break
    cluster.await_protected()
    codes = [cluster.sluice("drain", node, "--wait", 15).code for node in (4, 3)]
    protected = cluster.reaches(lambda now: now["protected"], 10)
    expect(protected and 75 not in codes, f"the drains exited with {codes}; protected: {protected}")
