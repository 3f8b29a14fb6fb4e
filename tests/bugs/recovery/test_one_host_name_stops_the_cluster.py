"""A cluster serves on when all its nodes come back under one host name."""

from lab import THREE, Lab, Status, eventually, expect
from lab.flash import FLASH, put_backlog, unreadable


def test_one_host_name_stops_the_cluster(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    durable = put_backlog(cluster)

    cluster.power_off(*THREE)
    for node in THREE:
        cluster.start(node, "--host", "rack" if trigger else f"rack-{node}")

    def joined(status: Status) -> bool:
        return status["quorum"] and all("rack" in node["host"] for node in status["nodes"])

    def one_refuses() -> bool:
        return len(cluster.running()) < 3

    assert eventually(lambda: one_refuses() or cluster.reaches(joined, 1))
    put = cluster.try_put(0, b"abc", stream="new", wait=10)
    gone = unreadable(cluster, durable[:2], wait=10)
    expect(one_refuses() or (put.code == 0 and not gone), f"steps {gone} cannot be read, and {put}")
