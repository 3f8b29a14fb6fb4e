"""A new job's steps stay readable if its flash, which the last job used, is mounted late."""

import time

from lab import THREE, Lab, expect
from lab.disks import Devices
from lab.flash import FLASH, content, put_backlog, unreadable


def test_late_flash_of_next_job_strands_steps(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3, *FLASH), Devices(lab.folder, "flash")
    devices.mount()
    for node in THREE:
        cluster.start(node, "--flash-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)
    cluster.put(0, content(0))
    cluster.release(0).must()
    time.sleep(2)
    cluster.stop()
    cluster.wipe(*THREE)
    devices.unmount()
    for disk in [] if trigger else devices.disks:
        folder = next(disk.glob("sluice/*flash*"))
        (folder / "history").unlink()
        folder.rmdir()

    cluster.start_all()
    durable = put_backlog(cluster, range(24))
    devices.mount()
    time.sleep(5)
    cluster.reaches(lambda now: now["protected"], 20)
    print(cluster.sluice("status").out.decode(), cluster.log_file(0).read_text())
    gone = unreadable(cluster, durable, wait=1)
    expect(
        not gone, f"of {durable}, {gone} are unreadable: {gone and cluster.get(gone[0], wait=5)}"
    )
