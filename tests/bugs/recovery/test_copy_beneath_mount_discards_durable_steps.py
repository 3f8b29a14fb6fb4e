"""State folders were once copied to new devices, which were mounted over the originals. When those
mounts are late at a boot, the nodes go on from the originals, and every later step is destroyed.

Trigger: the usual way to move a folder to a new disk: stop the nodes, `cp -a`, and mount the disk
on the same path. At any later boot the mounts come after the nodes, which the manual allows. The
nodes salvage the ledger of the day of the copy. When the devices arrive, they overwrite the true
copies of the ledger and delete the spill files. Steps that were unread on that day and released
since are served again, and `status` calls the cluster protected. The control deletes the originals.
Cause: `IsUnmounted` in src/launch/node_folder.cpp. The note beside the cluster file says that the
folder is on a mount that is absent, but IsUnmounted lets the covered folder pass, since a copy has
the same `folder_id`.
"""

from lab import THREE, Lab, eventually, expect, open_bug, shell
from lab.disks import Devices
from lab.flash import FLASH, put_backlog, unreadable


@open_bug("copy_beneath_mount_discards_durable_steps")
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
    files = sum(len(list(disk.glob("sluice/*flash*/*"))) for disk in devices.disks)
    expect(
        back and not unreadable(cluster, durable),
        f"{len(durable)} steps were durable. The cluster has {cluster.steps()}, "
        f"and {files} spill files are left",
    )
