"""A cluster with `--parity 2` on eight hosts that is called protected outlasts any two of them.

Racks of 6, 1 and 1 cannot give that, so the status says what to add, and the test adds it.
"""

from lab import MIB, Lab, expect, noise

RACKS = "aaaaaabc"


def test_unequal_racks_void_second_parity(lab: Lab, trigger: bool) -> None:
    survive = "rack" if trigger else "host"
    cluster = lab.nodes(len(RACKS), init=["--parity", 2, "--survive", survive])
    for node, rack in enumerate(RACKS):
        cluster.start(node, "--rack", rack)
    nodes = len(RACKS)
    status = cluster.await_status(
        lambda now: (
            sum(node["state"] == "up" for node in now["nodes"]) == nodes
            and (now["protected"] or "racks" in now["host_exposure"])
        )
    )
    cluster.put(0, noise(MIB))
    if not status["protected"]:
        assert trigger
        assert "add a host to a rack that has a single one" in status["host_exposure"]
        cluster.start(nodes, "--rack", RACKS[-1])
        nodes += 1
    status = cluster.await_protected(nodes)

    two = [node["id"] for node in status["nodes"] if node["voter"]][:2]
    cluster.power_off(*two)
    for node in two:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    got = cluster.get(0)
    expect(got.out == noise(MIB), f"two hosts of eight have cost the step: {got.err}")
