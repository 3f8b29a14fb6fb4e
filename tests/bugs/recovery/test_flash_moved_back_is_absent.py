"""A stopped cluster's flash is copied back from its devices to the system disks. Every file is in
place, but the nodes call the folders absent, and their steps are unreadable.

Trigger: the folders that the mounts once covered are still there, and the copy back carries no
extended attributes (`cp -rp`). The control uses `cp -a`.
"""

from lab import THREE, Lab, expect, shell
from lab.disks import Devices
from lab.flash import FLASH, put_backlog, unreadable


def test_flash_moved_back_is_absent(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "flash")
    for node in THREE:
        cluster.start(node, "--flash-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)
    cluster.stop()
    for point, disk in zip(devices.points, devices.disks, strict=True):
        shell(f"cp -a {point}/sluice {disk}/")
    devices.mount()
    cluster.start_all()
    durable = put_backlog(cluster)
    cluster.stop()
    cluster.power_off(*THREE)

    devices.unmount()
    for point, disk in zip(devices.points, devices.disks, strict=True):
        shell(f"cp {'-rp' if trigger else '-a'} {disk}/sluice {point}/")
    for node in THREE:
        cluster.start(node)
    cluster.reaches(lambda now: now["protected"], 25)
    gone = unreadable(cluster, durable[:2], wait=2)
    expect(not gone, f"steps {gone} are unreadable: {cluster.sluice('status').out.decode()[:600]}")
