"""Steps are called durable while a running node that holds no part of them has lost its state
device, and a reboot with one more lost disk then costs every step.

Promise: a durable step survives a reboot of every host, even if as many hosts as the parity covers
lose their disks (docs/flash.md).

Trigger: one node's device fails or is unmounted, and the node runs on. Its fragments are rebuilt
elsewhere, or it had none, so `status` calls the steps durable. Later all hosts reboot, and one
loses its disk. The salvage lacks two folders, and the only way on is to discard every step.

Cause: `SalvageCouldSpareDisks` in src/core/recovery/missing_disks.cpp goes by `runs_without_disk`,
which is set only when a node joins. What a running node reports of its folders makes it absent only
for the steps of which it has a share.
"""

from lab import Lab, Status, expect, run
from lab.flash import FLASH, put_backlog, unreadable

NODES = range(5)


def test_durable_while_idle_nodes_disk_is_gone(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(len(NODES), *FLASH)
    disk = lab.disk("nvme", "200m")
    cluster.start(4, "--state-dir", disk.folder / "state")
    cluster.start_all()
    durable = put_backlog(cluster, range(40))

    def vouches_without_the_disk(now: Status) -> bool:
        durable[:] = [step["step"] for step in now["buffers"] if step["durable"]]
        return bool(durable and any(node["folder_trouble"] for node in now["nodes"]))

    if trigger:
        disk.cut_power()  # Every read and write fails from here on.
        run("umount", "--lazy", disk.folder).must()
        cluster.await_status(lambda now: any(node["folder_trouble"] for node in now["nodes"]))
        if not cluster.reaches(vouches_without_the_disk, 60):
            return  # Nothing is promised.

    cluster.power_off(*NODES)
    cluster.wipe(0)
    for node in NODES:
        cluster.start(node)
    status = cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    expect(
        status["quorum"], f"one disk was lost since {durable} were durable: {status['awaiting']}"
    )
    expect(not unreadable(cluster, durable, wait=30), "durable steps are gone")
