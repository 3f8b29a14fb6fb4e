"""A cluster that was founded anew leaves the earlier founding's flash alone when that returns."""

from lab import THREE, Lab, eventually, expect
from lab.disks import Devices
from lab.flash import FLASH, put_backlog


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
