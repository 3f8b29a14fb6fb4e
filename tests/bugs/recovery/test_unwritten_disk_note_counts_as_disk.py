"""A node that could write nothing to its ledger's folder counts as having a disk, so one lost disk
costs every step of a cluster that says "protected" and "durable".

Promise: a durable step survives a reboot of every host, even if as many hosts as the parity covers
lose their disks (docs/flash.md). So does the ledger while `status` says "protected".

Trigger: a node restarts with its ledger's files deleted or damaged, while its state disk is full.
Later all hosts reboot, and another loses its disk. The only way on is to discard every step.

Cause: `DiskCopy::LoadNote` in src/node/replication/disk_copy.cpp draws a new id for the disk, and
only warns if it cannot store that. The node joins with the id, and the ledger counts on it. At the
next start it draws another, so the salvage finds two folders missing. The same damage under a
running node sets `is_damaged_`, and the cluster is then not protected.
"""

import shutil

from lab import THREE, Lab, Status, expect
from lab.disks import fill_up
from lab.flash import FLASH, device, put_backlog, unreadable


def test_unwritten_disk_note_counts_as_disk(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    small = lab.device("small", "64m")
    for node in THREE:
        state = small / "state" if node == 1 else cluster.state_folder(node)
        cluster.start(node, "--state-dir", state, "--flash-dir", device(lab, node))
    cluster.await_protected(3)
    durable = put_backlog(cluster)

    cluster.kill(1)
    for file in (small / "state" / "ledger").iterdir():
        file.unlink()
    ballast = fill_up(small)
    if not trigger:
        ballast.unlink()
    cluster.start(1)

    def vouches(now: Status) -> bool:
        still = {step["step"] for step in now["buffers"] if step["durable"]}
        has_joined = any(node["pid"] == cluster.processes[1].pid for node in now["nodes"])
        return bool(has_joined and now["protected"] and still >= set(durable))

    if not cluster.reaches(vouches, 30):
        ballast.unlink(missing_ok=True)
        cluster.await_status(vouches)
    cluster.power_off(*THREE)
    cluster.wipe(0)
    shutil.rmtree(device(lab, 0))
    ballast.unlink(missing_ok=True)
    for node in THREE:
        cluster.start(node)

    status = cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    expect(status["quorum"], f"one disk was lost since it said protected: {status['awaiting']}")
    expect(not unreadable(cluster, durable, wait=30), "durable steps are gone")
