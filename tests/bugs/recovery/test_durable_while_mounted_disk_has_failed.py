"""Steps are called durable while a running node's state disk has failed, and a reboot with one more
lost disk then costs every step.

Promise: a durable step survives a reboot of every host, even if as many hosts as the parity covers
lose their disks (docs/flash.md).

Trigger: one node's device fails every read and write, and stays mounted, as a failed disk does.
The node runs on, and its fragments go to other nodes, so `status` calls those steps durable again.

Cause: `Surveyor::DoubtDurability` in src/node/gateway/surveyor.cpp goes by `folder_trouble`, which
says only whether the path still leads to the folder. That the node can neither write nor read its
copy of the ledger shows only in `Report::whole`, which counts for the steps that it has a share of.
"""

from lab import Lab, Status, expect, run, wait_until
from lab.flash import FLASH, put_backlog, unreadable

NODES = range(5)


def test_durable_while_mounted_disk_has_failed(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(len(NODES), *FLASH)
    disk = lab.disk("nvme", "400m")
    cluster.start(4, "--state-dir", disk.folder / "state")
    cluster.start_all()
    durable = put_backlog(cluster, range(40))

    def vouches(now: Status) -> bool:
        durable[:] = [step["step"] for step in now["buffers"] if step["durable"]]
        return bool(durable)

    if trigger:
        disk.cut_power()  # Every read and write fails from here on.
        cluster.put(0, b"later", stream="other")
        wait_until(lambda: "Input/output" in cluster.log_file(4).read_text(), "the node to notice")
        cluster.await_status(lambda now: not now["protected"] and not vouches(now))
        if not cluster.reaches(vouches, 60):
            return  # Nothing is promised.

    cluster.power_off(*NODES)
    if trigger:
        run("umount", "--lazy", disk.folder).must()
    cluster.wipe(0)
    for node in NODES:
        cluster.start(node)
    status = cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    expect(
        status["quorum"], f"one disk was lost since {durable} were durable: {status['awaiting']}"
    )
    expect(not unreadable(cluster, durable, wait=30), "durable steps are gone")
