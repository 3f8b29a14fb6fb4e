"""A node of one founding whose state device is late joins the running cluster of another, and
deletes all its spill files. With the device in time it stays apart, and keeps them.

Trigger: a node that had joined is off while the others are cleared and started for the next job. It
then boots, and its state device comes a few seconds after it. Nobody has accepted a loss on it or
given it `--discard`. When the device comes, the node exits.
Cause: `origin` in src/node/replication/peers.cpp. A node shows its peers only the founding of its
ledger, and without its folder it has none. The note that it started from, and its flash folder,
both name it.
"""

from lab import THREE, Lab, eventually, expect, open_bug
from lab.disks import Devices
from lab.flash import FLASH, put_backlog


@open_bug("late_mount_joins_another_founding")
def test_late_mount_joins_another_founding(lab: Lab, trigger: bool) -> None:
    cluster, devices, flash = (
        lab.nodes(3, *FLASH),
        Devices(lab.folder, "state"),
        lab.folder / "flash",
    )
    cluster.start_all()
    devices.mount(0)
    cluster.start(3, "--state-dir", devices.points[0] / "sluice", "--flash-dir", flash)
    cluster.await_protected(4)
    put_backlog(cluster, range(25))
    cluster.power_off(0, 1, 2, 3)
    before = set(flash.glob("*/segment-*"))
    assert before

    for node in THREE:
        cluster.sluice("down", "--dir", cluster.state_folder(node), "--discard").must()
    cluster.start_all()
    for step in range(30):
        cluster.put(step, b"of the next job", stream="next")

    if trigger:
        devices.unmount(0)
    cluster.start(3)
    eventually(lambda: not any(file.exists() for file in before), 10)
    gone = [file for file in before if not file.exists()]
    expect(not gone, f"it has deleted {len(gone)} of its {len(before)} spill files")
