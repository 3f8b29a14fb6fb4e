"""A cluster that was founded anew goes on serving when the earlier founding's folders return."""

from lab import THREE, Lab, eventually, expect
from lab.disks import Devices
from lab.flash import content


def test_returning_devices_end_the_new_cluster(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3, init=["--accept-loss-after", "2s"]), Devices(lab.folder, "data")
    devices.mount()
    for node in THREE:
        cluster.start(node, "--state-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)
    cluster.put(0, b"from before", stream="old")

    late = (0, 1, 2) if trigger else (0, 1)
    cluster.power_off(*THREE)
    devices.unmount(*late)
    for node in THREE:
        cluster.start(node)
    cluster.await_protected(3)
    cluster.put(0, content(0))

    devices.mount(*late)
    eventually(lambda: not cluster.running(), 8)
    expect(cluster.gives(0, content(0), wait=10), f"only nodes {cluster.running()} still run")
