"""A new job does not wait for ever for the last job's devices, on which nothing was left."""

import time

from lab import THREE, Lab, eventually, expect
from lab.disks import Devices
from lab.flash import content


def test_covered_folder_stops_next_job(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3), Devices(lab.folder, "data")
    if not trigger:
        devices.mount()
    for node in THREE:
        cluster.start(node, "--state-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)
    if trigger:
        devices.mount()
    copies = [disk / "sluice/ledger/ledger.copy" for disk in devices.disks]
    assert eventually(lambda: all(copy.exists() for copy in copies), 30)
    cluster.await_protected(3)
    cluster.put(0, content(0))
    cluster.release(0).must()
    time.sleep(2)
    cluster.stop()
    devices.unmount()

    for node in THREE:
        cluster.start(node)
    serves = cluster.reaches(lambda now: now["protected"], 45)
    expect(serves, f"the next job does not start: {cluster.sluice('status').out.decode()}")
