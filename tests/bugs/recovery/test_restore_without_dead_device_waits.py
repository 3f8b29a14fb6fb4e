"""A cluster that is restored from a backup starts without the devices that it was on."""

from lab import THREE, Lab, expect, shell
from lab.disks import Devices
from lab.flash import FLASH, put_backlog, unreadable


def test_restore_without_dead_device_waits(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "data")
    devices.mount()
    for node in THREE:
        cluster.start(node, "--state-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)
    durable = put_backlog(cluster)
    cluster.stop()
    backup = lab.folder / "backup"
    shell(f"mkdir {backup}; cp -a {cluster.folder}/cluster.founded* {backup}")
    for node in THREE:
        shell(f"cp -a {devices.points[node]}/sluice {backup}/{node}")
    cluster.start_all()

    cluster.power_off(*THREE)
    if trigger:
        devices.unmount()
    for node, point in enumerate(devices.points):
        shell(f"rm -rf {point}/sluice; cp -a {backup}/{node} {point}/sluice")
    shell(f"rm {cluster.folder}/cluster.founded*; cp -a {backup}/cluster.founded* {cluster.folder}")
    for node in THREE:
        cluster.start(node)
    serves = cluster.reaches(lambda now: now["quorum"], 30)
    said = cluster.sluice("recover")
    if not serves:  # The advice in the nodes' logs.
        print(cluster.log_file(0).read_text())
        cluster.stop()
        for node in THREE:
            cluster.start(node, flags=["--discard"])
        cluster.reaches(lambda now: now["protected"], 30)
    gone = unreadable(cluster, durable[:3])
    expect(
        serves and not gone, f"the restored cluster waits: {said}. After --discard {gone} are gone"
    )
