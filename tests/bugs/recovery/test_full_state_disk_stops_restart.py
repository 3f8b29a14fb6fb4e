"""Nodes that were stopped in good order start again while their state disk is full."""

import signal

from lab import Lab, expect, run


def test_full_state_disk_stops_restart(lab: Lab, trigger: bool) -> None:
    disk = lab.device("disk", "32m")
    cluster = lab.nodes(3)
    for node in range(3):
        cluster.start(node, "--state-dir", disk / str(node))
    cluster.await_protected(3)
    cluster.put(0, b"unread")

    cluster.kill(0, 1, 2, how=signal.SIGTERM if trigger else signal.SIGKILL)
    assert "No space" in run("dd", "if=/dev/zero", f"of={disk}/other", "bs=4k").err
    for node in range(3):
        cluster.start(node)
    expect(
        cluster.gives(0, b"unread", wait=15),
        f"a step in memory cannot be read, and only the nodes {cluster.running()} run",
    )
