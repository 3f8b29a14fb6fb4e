"""A node whose state device is late stays apart from another founding, and keeps its spill
files."""

from lab import THREE, Lab, eventually, expect
from lab.disks import Devices
from lab.flash import FLASH, put_backlog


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
    cluster.await_status(lambda now: now["foreign_nodes"] == [3] or len(now["nodes"]) == 4)
    eventually(lambda: not any(file.exists() for file in before), 10)
    gone = [file for file in before if not file.exists()]
    expect(not gone, f"it has deleted {len(gone)} of its {len(before)} spill files")
