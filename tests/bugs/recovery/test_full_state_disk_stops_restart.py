"""Nodes that were stopped with SIGTERM do not start again while their state disk is full, though
killed ones do.

Trigger: an orderly restart, as by systemd or for an upgrade, and a disk that fills meanwhile. The
steps in memory cannot be read or exported until somebody frees space. The refusal is clear, and
loses nothing.
Cause: src/launch/node_folder.cpp (WriteRecordFile) spares a write only if `node.json` is unchanged,
and a start clears `stopped`.
"""

import signal

from lab import Lab, expect, open_bug, run


@open_bug("full_state_disk_stops_restart")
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
