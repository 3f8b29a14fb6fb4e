"""A cluster of three whose dead node was removed stops for good once one of the other two restarts.
It waits for the removed node, and `--accept-loss` would discard the steps in memory.

Trigger: one of three hosts is destroyed, and the operator runs `sluice remove`, as the manual says
after a reboot. Later a node's process is restarted, with its memory and its folder.
Cause: src/consensus/steering.cpp. Shrink never goes below three voters, even for one that was
removed, although docs/internals/recovery.md lets the dead keep their votes only "until they return
or are removed". Refounding::Quorate then needs all three. Both logs are whole.
"""

from lab import Lab, expect, open_bug


@open_bug("removed_node_keeps_its_vote")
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
