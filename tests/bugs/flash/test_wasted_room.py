"""There is room, but not where it is needed."""

from functools import partial

from lab import (
    MIB,
    Lab,
    LocalCluster,
    Nodes,
    declaration,
    error_of,
    expect,
    filled,
    wait_until,
)
from sluice.errors import BackpressureError


def fill_memory(cluster: LocalCluster | Nodes, size: int) -> None:
    writer = cluster.connect().writer("s")
    step, declared = 0, declaration(size)

    def fills_up() -> bool:
        """A put that is merely slow is repeated."""
        nonlocal step
        while not (error := error_of(partial(writer.put, step, filled(size), declared, timeout=3))):
            step += 1
        return isinstance(error, BackpressureError)

    wait_until(fills_up, "the backlog to fill memory")


def expect_repair_behind_backlog(
    cluster: LocalCluster | Nodes, size: int, lost: list[int], wait: float
) -> None:
    fill_memory(cluster, size)
    cluster.kill(*lost)
    cluster.await_status(lambda status: status["nodes"][lost[0]]["state"] == "dead")
    expect(cluster.reaches(lambda status: status["protected"], wait), "it stays unprotected")


def three_hosts_and(lab: Lab, fourth: str) -> Nodes:
    cluster = lab.nodes(4)
    for node in range(4):
        cluster.start(node, "--memory", "320MiB" if node < 3 else fourth)
    cluster.await_protected(4)
    return cluster


def test_no_room_to_repair_on_uneven_hosts(lab: Lab) -> None:
    """A backlog leaves room to rebuild a host, also if hosts have different numbers of nodes."""
    cluster = lab.up("--nodes", 10, "--hosts", "a,b,c,d,e,f", "--threads", 1)
    lost = [node["id"] for node in cluster.nodes() if node["host"] == "a"]
    expect_repair_behind_backlog(cluster, 4 * MIB, lost, 60)


def test_no_room_to_repair_on_tiny_host(lab: Lab) -> None:
    """Likewise if the only spare host has a tenth of the others' memory."""
    expect_repair_behind_backlog(three_hosts_and(lab, "64MiB"), 16 * MIB, [0], 60)


def test_no_room_to_repair_large_steps(lab: Lab) -> None:
    """Likewise if it has a third, and holds its parts of fewer than four steps."""
    expect_repair_behind_backlog(three_hosts_and(lab, "128MiB"), 64 * MIB, [0], 5)


def test_doubled_copies_never_move(lab: Lab) -> None:
    """With two parities, a third host that returns gets its copies of a full backlog."""
    cluster = lab.nodes(3, "--memory", "96MiB", init=["--parity", 2])
    cluster.start_all()
    cluster.power_off(2)
    cluster.await_status(lambda status: status["nodes"][2]["state"] == "dead")
    fill_memory(cluster, 2 * MIB)
    cluster.start(2)
    expect(cluster.reaches(lambda status: status["protected"], 60), "it stays unprotected")
