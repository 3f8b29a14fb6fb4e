"""A drain begins only if the nodes that stay can be protected.

Racks of 3, 2 and 1 hosts have `--parity 2`. Got: a drain from the second exits with 0, and the
cluster is never called protected again. The control drains from the first.

Cause: `WhyHostsAreExposed` now calls racks of 3, 1 and 1 exposed, but the drain does not ask it.

Rule: a drain is judged by the same rule as `protected`.
"""

from lab import Lab, expect, open_bug

RACKS = "aaabbc"


@open_bug("drain_leaves_racks_unprotected")
def test_drain_leaves_racks_unprotected(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(len(RACKS), init=["--parity", 2, "--survive", "rack"])
    for node, rack in enumerate(RACKS):
        cluster.start(node, "--rack", rack)
    cluster.await_protected(len(RACKS))

    cluster.sluice("drain", 4 if trigger else 2, "--wait", 15)
    protected = cluster.reaches(lambda now: now["protected"], 15)
    expect(protected, cluster.status()["host_exposure"])
