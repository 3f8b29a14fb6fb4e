"""After `--accept-loss-after` has founded a cluster anew, its nodes take the earlier founding's
flash for their own as soon as that is mounted, and delete its durable steps.

Trigger: all state and flash devices are later than the time that was granted, and the flash comes
first. The state folders are whole, so the old cluster could have been started and read. Its files
go one by one, as the new cluster counts its own steps up. In the control one node has its devices
in time, so that the same loss is accepted by a salvage, which keeps the files.
Cause: src/launch/node_folder.cpp. FindFlash takes the folder of any founding in `succeeded`, and so
does GatherFlash the one in the record. Found (src/node/replication/enrolment.cpp) sets no
`kept_files`, and its generations begin again at the start.
"""

from lab import THREE, Lab, eventually, expect, open_bug
from lab.disks import Devices
from lab.flash import FLASH, put_backlog


@open_bug("founding_anew_deletes_returning_flash", "returning_devices_end_the_new_cluster")
def test_founding_anew_deletes_returning_flash(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH, init=["--accept-loss-after", "2s"])
    state, flash = Devices(lab.folder, "state"), Devices(lab.folder, "flash")
    state.mount()
    flash.mount()
    for node in THREE:
        folders = ["--state-dir", state.points[node] / "sluice", "--flash-dir", flash.points[node]]
        cluster.start(node, *folders)
    cluster.await_protected(3)
    put_backlog(cluster)

    def files() -> set[str]:
        return {file.name for disk in flash.disks for file in disk.glob("*/segment-*")}

    late = (0, 1, 2) if trigger else (0, 1)
    cluster.power_off(*THREE)
    before = files()
    state.unmount(*late)
    flash.unmount(*late)
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    flash.mount(*late)
    cluster.await_protected(3)
    for step in range(20):
        cluster.put(step, b"a new step", stream="new")

    eventually(lambda: not before & files(), 8)
    gone = before - files()
    expect(not gone, f"{len(gone)} of the {len(before)} spill files from before were deleted")
