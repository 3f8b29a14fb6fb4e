"""The two nodes that a removal has left go on after one of them restarts."""

from lab import Lab, expect


def test_removed_node_keeps_its_vote(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"kept")
    cluster.wipe(2)
    cluster.await_status(lambda now: now["nodes"][2]["state"] == "dead")
    if not trigger or cluster.sluice("remove", 2).code != 0:
        cluster.start_all()
    cluster.put(1, b"also")

    cluster.kill(1)
    cluster.start(1)
    cluster.reaches(lambda now: now["quorum"], 20)
    expect(
        cluster.gives(0, b"kept", wait=5) and cluster.gives(1, b"also", wait=5),
        f"every node of the cluster runs with its data, but: {cluster.status()['awaiting']}",
    )
