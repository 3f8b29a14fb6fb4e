"""With a read-only cluster file, two nodes that once started without their state volumes stop every
release, subscription and new stream for good, even after they are restarted on their true folders.

Promise: the cluster goes on by itself as soon as enough folders are back (docs/recovery.md). The
nodes' own advice is "mount those", and a container can get a volume only by restarting.

Trigger: the cluster file is in a read-only folder, such as /etc. Two containers restart without
their volumes, and then with them. No data is lost. In the control the folder can be written.
"""

from lab import THREE, Lab, expect, shell
from lab.disks import Devices


def test_true_folders_do_not_end_wait_for_note(lab: Lab, trigger: bool) -> None:
    cluster, volumes = lab.nodes(3), Devices(lab.folder, "state")
    if trigger:
        shell(f"mount --bind -o ro {cluster.folder} {cluster.folder}")

    def start(*nodes: int) -> None:
        for node in nodes:
            cluster.start(node, "--state-dir", volumes.points[node] / "sluice")

    def await_all() -> None:
        pids = [cluster.processes[node].pid for node in THREE]
        cluster.await_status(lambda now: [node["pid"] for node in now["nodes"]] == pids)

    volumes.mount()
    start(*THREE)
    if trigger:  # Without notes, only the operator knows that the cluster is new.
        cluster.accept_loss(*THREE)
    cluster.await_protected(3)
    cluster.put(0, b"kept")

    for change in (volumes.unmount, volumes.mount):
        cluster.kill(1, 2)
        change(1, 2)
        start(1, 2)
        await_all()

    put = cluster.try_put(0, b"new", stream="other", wait=20)
    troubles = [node["folder_trouble"] for node in cluster.status()["nodes"]]
    expect(put.code == 0, f"every node has its true folder: {put} {troubles}")
