"""copy_beneath_flash_mount_gives_data_lost still happens at the first start after an upgrade:
durable steps are `data_lost` while two flash mounts are late. They return with the mounts.

Trigger: the copy was made under 0.4.0, and the hosts reboot into the new release. The control runs
the new release throughout.
"""

import os

import pytest

from lab import SLUICE, THREE, Lab, eventually, expect, release, shell
from lab.disks import Devices
from lab.flash import FLASH, content, put_backlog

DATA_LOST = 6
FOUNDING = "user.sluice.founding"


@pytest.mark.parametrize("has_founding", [True, False])
def test_old_flash_copy_passes_after_upgrade(lab: Lab, trigger: bool, has_founding: bool) -> None:
    """A node that is stopped at once may not have noted the founding on its folder."""
    old = release("0.4.0") / "bin/sluice"
    cluster, devices = (
        lab.nodes(3, *FLASH, program=old if trigger else SLUICE),
        Devices(lab.folder, "flash"),
    )
    for node in THREE:
        cluster.start(node, "--flash-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)
    cluster.stop()
    for point, disk in zip(devices.points, devices.disks, strict=True):
        for folder in point.glob("sluice/sluice-*"):
            if not has_founding and FOUNDING in os.listxattr(folder):
                os.removexattr(folder, FOUNDING)
        shell(f"cp -a {point}/sluice {disk}/")
    devices.mount()
    cluster.start_all()
    step = put_backlog(cluster)[0]
    cluster.stop()

    cluster.power_off(*THREE)
    cluster.program = SLUICE
    devices.unmount(0, 1)
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    called_lost = eventually(lambda: cluster.get(step, wait=2).code == DATA_LOST, 8)
    devices.mount(0, 1)
    back = eventually(lambda: cluster.gives(step, content(step), wait=2), 20)
    expect(back and not called_lost, f"step {step}: {called_lost=} while mounts were late, {back=}")
