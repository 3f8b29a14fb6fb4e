"""Old flash folders beneath late mounts make no step read as lost."""

import pytest

from lab import THREE, Lab, eventually, expect, shell
from lab.disks import Devices
from lab.flash import FLASH, content, put_backlog

DATA_LOST = 6


@pytest.mark.parametrize("has_note", [True, False])
def test_copy_beneath_flash_mount_gives_data_lost(lab: Lab, trigger: bool, has_note: bool) -> None:
    """A full disk may have had no room for the folder's note."""
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "flash")
    for node in THREE:
        cluster.start(node, "--flash-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)

    cluster.stop()
    for point, disk in zip(devices.points, devices.disks, strict=True):
        for folder in point.glob("sluice/sluice-*"):
            if not has_note:
                (folder / "history").unlink()
        shell(f"{'cp -a' if trigger else 'mv'} {point}/sluice {disk}/")
    devices.mount()
    cluster.start_all()
    step = put_backlog(cluster)[0]

    cluster.power_off(*THREE)
    devices.unmount(0, 1)
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    called_lost = eventually(lambda: cluster.get(step, wait=2).code == DATA_LOST, 8)

    devices.mount(0, 1)
    assert eventually(lambda: cluster.gives(step, content(step), wait=2))
    expect(not called_lost, f"step {step} was called lost, while its devices were only late")
