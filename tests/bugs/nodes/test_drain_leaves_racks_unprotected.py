"""A drain begins only if the nodes that stay can be protected.

Racks of 3, 2 and 1 hosts have `--parity 2`, and a node of the second is drained. The control drains
one of the first.
"""

from lab import Lab, expect

RACKS = "aaabbc"


def test_drain_leaves_racks_unprotected(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(len(RACKS), init=["--parity", 2, "--survive", "rack"])
    for node, rack in enumerate(RACKS):
        cluster.start(node, "--rack", rack)
    cluster.await_protected(len(RACKS))

    cluster.sluice("drain", 4 if trigger else 2, "--wait", 15)
    protected = cluster.reaches(lambda now: now["protected"], 15)
    expect(protected, cluster.status()["host_exposure"])
