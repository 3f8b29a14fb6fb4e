"""While flash devices are not yet mounted, durable steps are called `data_lost`, because the mount
points still hide the folders that were once copied to those devices.

Trigger: flash was moved to new disks with `cp -a`, and these were mounted on the same paths. At a
later boot two mounts are late. `status` names no folder, and advises to release or abort the steps,
which destroys them. They return only if nobody follows that. The nodes also spill beneath the mount
point. The control deletes the originals, and gets `unavailable`.
Cause: `GatherFlash` in src/launch/flash_folder.cpp, and likewise `LookAtFlash` in folder_watch.cpp.
The node's record says that its flash is on a mount that is absent, but any folder of that name ends
the wait.
"""

from lab import THREE, Lab, eventually, expect, open_bug, shell
from lab.disks import Devices
from lab.flash import FLASH, content, put_backlog

DATA_LOST = 6


@open_bug("copy_beneath_flash_mount_gives_data_lost")
def test_copy_beneath_flash_mount_gives_data_lost(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "flash")
    for node in THREE:
        cluster.start(node, "--flash-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)

    cluster.stop()
    for point, disk in zip(devices.points, devices.disks, strict=True):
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
