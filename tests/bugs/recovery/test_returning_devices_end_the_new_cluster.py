"""All devices are so late that the loss is accepted, and the cluster is founded anew. When they are
mounted after all, every node exits and cannot start again, with acknowledged steps in its memory.

Trigger: `--accept-loss-after`, and a shared disk array that comes back later than that. By the code
`sluice recover --accept-loss` does the same. In the control one node has its device in time, so
that the same loss is accepted by a salvage, and the others' folders are taken back.
Cause: `NodeProcess` in src/launch/node_process.cpp. NoteFounding lists the earlier founding as
succeeded, also after a founding anew. So CheckFounding (src/launch/node_folder.cpp) finds no rival,
and the node restarts into that folder. But the new ledger has not given that founding up, so
CheckIsKin (src/node/replication/replica.cpp) refuses it, and the process ends.
"""

from lab import THREE, Lab, eventually, expect, open_bug
from lab.disks import Devices
from lab.flash import content


@open_bug("returning_devices_end_the_new_cluster", "founding_anew_deletes_returning_flash")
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
