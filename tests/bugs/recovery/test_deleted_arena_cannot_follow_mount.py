"""A node whose arena was deleted takes up its flash when that is mounted."""

from lab import THREE, Lab, delete_in_use, eventually, expect
from lab.disks import Devices
from lab.flash import FLASH, put_backlog, unreadable


def test_deleted_arena_cannot_follow_mount(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "flash")
    devices.mount()
    for node in THREE:
        cluster.start(node, "--flash-dir", devices.points[node])
    cluster.await_protected(3)
    durable = put_backlog(cluster)

    cluster.power_off(*THREE)
    devices.unmount()
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"] and all(node["up"] for node in now["nodes"]))
    for node in THREE if trigger else ():
        delete_in_use(cluster.memory_folder(node))
    devices.mount()

    back = eventually(lambda: not unreadable(cluster, durable[:1], wait=2), 20)
    expect(back, f"the devices are mounted, and {cluster.sluice('status').text[:900]}")
