"""Backlogs of a mesh, whose catalogs are away, outlast the nodes that first had their pages."""

import pytest
from backlogs import STEPS, Backlog

from lab import Lab, Status


def test_catalogs_outlast_draining_every_node(lab: Lab, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SLUICE_PACKING", "on")
    backlog = Backlog(lab, 5, lists=True)
    cluster = backlog.cluster
    backlog.pile_up()
    for node in range(5):
        cluster.start(5 + node)
        cluster.await_protected(6)
        cluster.sluice("drain", node).must()
        cluster.wipe(node)
    backlog.expect_whole(reversed(range(STEPS)))


def durable_steps(status: Status) -> set[int]:
    return {step["step"] for step in status["buffers"] if step["durable"]}


def test_catalogs_outlast_reboots_that_each_lose_a_disk(lab: Lab) -> None:
    backlog, nodes = Backlog(lab, 4, "--flash", "256MiB", cells=1 << 19, lists=True), range(4)
    cluster = backlog.cluster
    backlog.pile_up()
    kept = durable_steps(cluster.await_status(lambda now: len(durable_steps(now)) >= STEPS - 4))
    backlog.expect_whole(sorted(set(range(STEPS)) - kept))  # A reboot may lose these.
    for node in nodes:
        cluster.await_status(lambda now: kept <= durable_steps(now))
        backlog.await_away()
        cluster.pause(*nodes)
        cluster.power_off(*nodes)
        cluster.wipe(node)
        cluster.start_all()
    backlog.expect_whole(sorted(kept))
