"""Devices that cannot take all of the spill files are mounted over flash folders in use. The nodes
let go of the covered files, so durable steps are unavailable, and stay so after an unmount.

Trigger: a first mount under running nodes, of devices that are too small or nearly full. No node
dies. Taking the devices away again does not help: the nodes then wait for those, although their
whole folders are at their paths.
"""

from lab import THREE, Lab, eventually, expect, shell
from lab.flash import FLASH, put_backlog, unreadable


def test_small_late_device_strands_spill_files(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    for node in THREE:
        cluster.start(node, "--flash-dir", lab.folder / f"flash-{node}")
    cluster.await_protected(3)
    durable = put_backlog(cluster, range(25))

    devices = [lab.device(f"flash-{node}", "8m" if trigger else "300m") for node in THREE]
    eventually(lambda: all(any(device.glob("*/segment-*")) for device in devices), 10)
    if not cluster.reaches(lambda now: now["protected"], 10):
        shell(f"umount --lazy {' '.join(map(str, devices))}")
        cluster.reaches(lambda now: now["protected"], 10)

    gone = next((step for step in durable if unreadable(cluster, [step])), None)
    expect(gone is None, f"step {gone} was durable, and cannot be read")
