"""Nodes do not go on from a copy of their folders that their last start did not use."""

from lab import THREE, Lab, expect, shell
from lab.disks import Devices
from lab.flash import FLASH, content, put_backlog, unreadable


def test_older_copy_on_device_revives_steps(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "data")
    for node in THREE:
        cluster.start(node, "--state-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)
    early = put_backlog(cluster)
    cluster.stop()
    for point, disk in zip(devices.points, devices.disks, strict=True):
        shell(f"cp -a {point}/sluice {disk}/")
    if not trigger:
        devices.mount()

    cluster.start_all()
    for step in cluster.steps():
        cluster.release(step).must()
    durable = put_backlog(cluster, range(15, 30))
    cluster.power_off(*THREE)
    if trigger:
        devices.mount()
    for node in THREE:
        cluster.start(node)
    cluster.reaches(lambda now: now["protected"], 30)
    print(cluster.sluice("status").out.decode(), cluster.log_file(0).read_text())
    revived = [step for step in early[:3] if cluster.gives(step, content(step), wait=2)]
    got = cluster.get(durable[0], wait=3)
    if trigger:  # The operator uncovers the true folders.
        cluster.stop()
        cluster.power_off(*THREE)
        devices.unmount()
        for node in THREE:
            cluster.start(node)
        cluster.reaches(lambda now: now["protected"], 25)
        print(cluster.sluice("status").out.decode())
    gone = unreadable(cluster, durable[:3], wait=2)
    expect(
        not revived and not gone,
        f"released steps {revived} came back; a durable one gave {got.code} {got.err}; "
        f"with the true folders uncovered, {gone} are unreadable",
    )
