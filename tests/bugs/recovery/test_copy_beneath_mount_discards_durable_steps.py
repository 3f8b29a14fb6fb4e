"""Nodes wait for their late devices, though old copies of their state folders lie beneath the mount
points."""

from lab import THREE, Lab, eventually, expect, shell
from lab.disks import Devices
from lab.flash import FLASH, put_backlog, unreadable


def test_copy_beneath_mount_discards_durable_steps(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "data")
    for node in THREE:
        cluster.start(node, "--state-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)

    cluster.stop()
    for point, disk in zip(devices.points, devices.disks, strict=True):
        shell(f"{'cp -a' if trigger else 'mv'} {point}/sluice {disk}/")
    devices.mount()
    cluster.start_all()
    durable = put_backlog(cluster)

    cluster.power_off(*THREE)
    devices.unmount()
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"] or now["missing_nodes"])
    cluster.reaches(lambda now: now["protected"], 3)
    devices.mount()

    back = eventually(lambda: not unreadable(cluster, durable[:1], wait=2), 25)
    files = sum(len(list(disk.glob("sluice/*flash*/segment-*"))) for disk in devices.disks)
    expect(
        back and not unreadable(cluster, durable),
        f"{len(durable)} steps were durable. The cluster has {cluster.steps()}, "
        f"and {files} spill files are left",
    )
