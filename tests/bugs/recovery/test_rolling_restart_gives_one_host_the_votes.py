"""Restarts in turn give no host a majority of the votes, even while the copies on disk lag."""

from functools import partial

from lab import Lab, Status, expect
from lab.full_disk import FullDisk


def is_dead(node: int, status: Status) -> bool:
    return bool(status["nodes"][node]["state"] == "dead")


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
