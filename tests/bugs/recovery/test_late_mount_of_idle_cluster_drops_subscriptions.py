"""An idle cluster is stopped, and at the next boot its devices are more than 20 s late. It is
founded anew in silence, and deletes its true ledger when they come. Steps are then freed that a
subscriber has never read.

Trigger: an orderly shutdown with no unreleased step, and a file system check or a slow network disk
at the boot. No disk is lost. `status` shows no loss and no doubt, and the log has just promised
that the cluster "is not founded anew" until the folders are back. Quotas, the ends of streams and
their attempts go in the same way. In the control the devices come within the 20 s.
Cause: `NodeProcess` in src/launch/node_process.cpp takes a ledger with no unreleased step for one
that holds nothing. After 20 s the nodes give up their devices (GiveUpEmptyDevicesIfDue), and
CatchUp (src/launch/node_folder.cpp) removes the true ledger when it returns.
"""

from lab import THREE, Lab, expect, open_bug
from lab.disks import Devices


@open_bug("late_mount_of_idle_cluster_drops_subscriptions")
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
    told = cluster.await_protected(3)["may_lack_streams"]

    cluster.put(0, b"for the archive too")
    assert cluster.gives(0, b"for the archive too")
    cluster.release(0).must()
    subscriber = ["--group", "archive", "--consumer", 0]
    got = cluster.sluice("get", "s", 0, *subscriber, "--wait", 5, "-o", "-")
    expect(told or got.out == b"for the archive too", f"the subscriber has missed its step: {got}")
