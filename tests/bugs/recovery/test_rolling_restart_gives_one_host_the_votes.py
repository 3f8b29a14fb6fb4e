"""After nodes were restarted in turn, each once the last showed `up`, one host has two of three
votes. Its reboot then loses every acknowledged step in memory.

Trigger: several nodes to a host, and copies on disk that lag. The test fills the state folders,
which holds that state for good. The loss also showed with room on the disks, in a quick rolling
reboot in which some hosts came back with new ones. With no fault at all, a restarted voter shows
`up` before it has its vote for a moment (28 of 28 restarts), but nothing was lost that way.
Cause: the leader dismisses a restarted voter's old seat at once, but seats it again only when the
disks list it (Steering::DismissSuperseded, src/consensus/steering.cpp). Meanwhile the node is in no
list of voters, so HasTakenOver (src/node/gateway/surveyor.cpp) shows it as `up`. And KeepsBalance
(steering.cpp) lets four votes on two hosts become three if a third host is fit, though none of its
nodes can be given a vote.
"""

from functools import partial

from lab import Lab, Status, expect, open_bug
from lab.full_disk import FullDisk


def is_dead(node: int, status: Status) -> bool:
    return bool(status["nodes"][node]["state"] == "dead")


@open_bug("rolling_restart_gives_one_host_the_votes")
def test_rolling_restart_gives_one_host_the_votes(lab: Lab, trigger: bool) -> None:
    disk = FullDisk(lab)
    cluster = disk.start(lab.nodes(6))
    cluster.put(0, b"kept")
    if trigger:
        disk.fill(cluster)

    def are_up(now: Status) -> bool:
        return now["quorum"] and all(n["up"] and n["state"] == "up" for n in now["nodes"])

    voters = [node["id"] for node in cluster.status()["nodes"] if node["voter"]]
    assert voters == [0, 1, 2, 3, 4]
    for node in (5, 2, 3):
        cluster.kill(node)
        cluster.await_status(partial(is_dead, node))
        cluster.start(node)
        if not cluster.reaches(are_up, 15):
            assert trigger
            return  # The operator is held up, which is right.
    print(cluster.sluice("status").text)

    cluster.power_off(1, 4)
    cluster.start(1)
    cluster.start(4)
    disk.make_room()
    cluster.await_status(lambda now: now["quorum"])
    expect(cluster.gives(0, b"kept"), "every node showed `up`, and then one host rebooted")
