"""Drains and rebuilds of steps on flash, when some flash is slow, full or absent."""

import os
from pathlib import Path

from lab import MIB, Cluster, Lab, Nodes, expect
from lab.cluster import Status

WAIT_IS_OVER = 75


def put_backlog(cluster: Cluster, steps: int, size: int) -> dict[int, bytes]:
    """Returns once all but the oldest step are on flash, with stripes of 2+1."""
    backlog = {step: os.urandom(size) for step in range(steps)}
    for step, data in backlog.items():
        cluster.put(step, data)
    cluster.await_status(lambda status: len(on_flash(status)) >= steps - 1)
    return backlog


def on_flash(status: Status) -> list[int]:
    return [
        step["step"]
        for step in status["buffers"]
        if step["flash_bytes"] >= 1.5 * step["written_bytes"]
    ]


def test_drain_waits_for_host_mate(lab: Lab) -> None:
    """Only the other node of its host may take a node's fragments, and that lacks the flash."""
    cluster = lab.up("--nodes", 6, "--hosts", "a,b,c", "--flash", "40MiB", "--threads", 1)
    put_backlog(cluster, 13, 8 * MIB)
    drain = cluster.sluice("drain", 5, "--wait", 20)
    expect(drain.code != WAIT_IS_OVER, "the drain was neither refused nor finished")


def test_drain_stalls_on_uneven_hosts(lab: Lab) -> None:
    """Most of the node's fragments can go only to the other host of one node."""
    cluster = lab.up("--nodes", 6, "--hosts", "a,b,c,d", "--flash", "50MiB", "--threads", 1)
    put_backlog(cluster, 14, 8 * MIB)
    drain = cluster.sluice("drain", 3, "--wait", 20)
    expect(drain.code != WAIT_IS_OVER, "the drain was neither refused nor finished")


def test_drain_of_dead_node_never_ends(lab: Lab) -> None:
    """A node without flash could adopt some of the dead node's fragments."""
    cluster = lab.nodes(4, "--flash", "200MiB")
    cluster.start_all()
    put_backlog(cluster, 6, 10 * MIB)
    cluster.start(4, "--flash", 0)
    cluster.await_protected(5)
    cluster.kill(3)
    cluster.await_protected(4)
    drain = cluster.sluice("drain", 3, "--wait", 15)
    expect(drain.code != WAIT_IS_OVER, drain)


def test_drain_of_dead_node_is_refused_if_no_flash_can_take_its_part(lab: Lab) -> None:
    cluster = lab.nodes(3, "--flash", "200MiB")
    cluster.start_all()
    put_backlog(cluster, 4, 10 * MIB)
    cluster.start(3, "--flash", 0)
    cluster.await_protected(4)
    cluster.kill(2)
    cluster.await_protected(3)
    drain = cluster.sluice("drain", 2, "--wait", 3)
    expect(drain.code == 1 and "node 3 has no flash" in str(drain), drain)
    cluster.sluice("remove", 2).must()


def expect_flash_to_outlast_a_disk(cluster: Nodes, backlog: dict[int, bytes]) -> None:
    """What status calls on flash and protected survives a reboot that costs one host its disk."""
    promised = on_flash(cluster.await_protected(3))
    cluster.power_off(0, 1, 2)
    cluster.wipe(1)
    for node in range(3):
        cluster.start(node, "--flash-rate", "1GiB")
    lost = [step for step in promised if not cluster.gives(step, backlog[step])]
    expect(not lost, f"steps {lost} were not on the flash of node 0")


def test_rebuilt_share_called_on_flash(lab: Lab) -> None:
    cluster = lab.nodes(3, "--flash", "200MiB")
    cluster.start_all()
    backlog = put_backlog(cluster, 4, 10 * MIB)
    cluster.wipe(0)
    cluster.start(0, "--flash-rate", "256KiB")
    expect_flash_to_outlast_a_disk(cluster, backlog)


def test_share_rebuilt_onto_the_same_disk_called_on_flash(lab: Lab) -> None:
    cluster = lab.nodes(3, "--flash", "200MiB")
    cluster.start_all()
    backlog = put_backlog(cluster, 4, 10 * MIB)
    flash = Path(cluster.await_protected(3)["nodes"][0]["data_dirs"][1])
    cluster.kill(0)
    spill_files = [file for file in flash.rglob("*") if file.stat().st_size > MIB // 2]
    assert spill_files
    for file in spill_files:
        file.unlink()
    cluster.start(0, "--flash-rate", "2MiB")
    expect_flash_to_outlast_a_disk(cluster, backlog)
