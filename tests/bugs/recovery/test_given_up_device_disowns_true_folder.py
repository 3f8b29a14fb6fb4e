"""Devices that an accepted loss gave up are mounted again at the next reboot, and cover the true
folders. The cluster waits. Once the operator has unmounted them it still waits, with every true
folder in place, and offers only to mount them or to give up every step.

Trigger: two mounts fail at one boot, the loss is accepted, and they work at the next boot. The
control has no boot with the old devices.
"""

from lab import THREE, Lab, expect
from lab.disks import Devices
from lab.flash import FLASH, put_backlog, unreadable


def test_given_up_device_disowns_true_folder(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "data")

    def boot() -> None:
        for node in THREE:
            cluster.start(node, "--state-dir", devices.points[node] / "sluice")

    devices.mount()
    boot()
    cluster.await_protected(3)
    cluster.put(0, b"from before", stream="old")
    cluster.power_off(*THREE)
    devices.unmount(1, 2)
    boot()
    cluster.accept_loss(1, 2)
    cluster.await_protected(3)
    durable = put_backlog(cluster)

    cluster.power_off(*THREE)
    if trigger:
        devices.mount(1, 2)
        boot()
        cluster.await_refusal(1, 2)
        cluster.power_off(*THREE)
        devices.unmount(1, 2)
    boot()
    serves = cluster.reaches(lambda now: now["protected"], 25)
    expect(
        serves and not unreadable(cluster, durable),
        f"every true folder is in place: {cluster.sluice('recover')}",
    )
