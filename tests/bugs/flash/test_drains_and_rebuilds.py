"""Drains and rebuilds of steps on flash, when some flash is slow, full or absent."""

import os

from lab import MIB, Cluster, Lab, expect, open_bug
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


@open_bug("drain_waits_for_host_mate")
def test_drain_waits_for_host_mate(lab: Lab) -> None:
    """Only the other node of its host may take a node's fragments, and that lacks the flash."""
    cluster = lab.up("--nodes", 6, "--hosts", "a,b,c", "--flash", "40MiB", "--threads", 1)
    put_backlog(cluster, 13, 8 * MIB)
    drain = cluster.sluice("drain", 5, "--wait", 20)
    expect(drain.code != WAIT_IS_OVER, "the drain was neither refused nor finished")


@open_bug("drain_of_dead_node_never_ends")
def test_drain_of_dead_node_never_ends(lab: Lab) -> None:
    """A node without flash has adopted some of the dead node's fragments."""
    cluster = lab.nodes(4, "--flash", "200MiB")
    cluster.start_all()
    put_backlog(cluster, 6, 10 * MIB)
    cluster.start(4, "--flash", 0)
    cluster.await_protected(5)
    cluster.kill(3)
    cluster.await_protected(4)
    drain = cluster.sluice("drain", 3, "--wait", 15)
    expect(drain.code != WAIT_IS_OVER, drain)


@open_bug("rebuilt_share_called_on_flash")
def test_rebuilt_share_called_on_flash(lab: Lab) -> None:
    """What status calls on flash and protected survives a reboot that costs one host its disk."""
    cluster = lab.nodes(3, "--flash", "200MiB")
    cluster.start_all()
    backlog = put_backlog(cluster, 4, 10 * MIB)
    cluster.wipe(0)
    cluster.start(0, "--flash-rate", "256KiB")
    promised = on_flash(cluster.await_protected(3))
    cluster.power_off(0, 1, 2)
    cluster.wipe(1)
    for node in range(3):
        cluster.start(node, "--flash-rate", "1GiB")
    lost = [step for step in promised if not cluster.gives(step, backlog[step])]
    expect(not lost, f"steps {lost} were not on the new disk")
