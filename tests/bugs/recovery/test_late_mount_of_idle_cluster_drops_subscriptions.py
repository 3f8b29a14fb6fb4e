"""An idle cluster that has a subscription waits for its devices, however late they are."""

from lab import THREE, Lab, expect
from lab.disks import Devices


def test_late_mount_of_idle_cluster_drops_subscriptions(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3), Devices(lab.folder, "data")
    devices.mount()
    for node in THREE:
        cluster.start(node, "--state-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)
    cluster.sluice("subscribe", "s", "archive").must()

    cluster.stop()
    cluster.power_off(*THREE)
    devices.unmount()
    for node in THREE:
        cluster.start(node)
    cluster.reaches(lambda now: now["quorum"], 35 if trigger else 3)
    devices.mount()
    cluster.reaches(lambda now: not now["protected"], 3)
    cluster.await_protected(3)

    cluster.put(0, b"for the archive too")
    assert cluster.gives(0, b"for the archive too")
    cluster.release(0).must()
    subscriber = ["--group", "archive", "--consumer", 0]
    got = cluster.sluice("get", "s", 0, *subscriber, "--wait", 5, "-o", "-")
    expect(got.out == b"for the archive too", f"the subscriber has missed its step: {got}")
