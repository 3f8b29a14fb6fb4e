"""Consent in advance founds the cluster anew while a node that joined later is still booting.

Promise: with `--accept-loss-after`, the cluster goes on "once all nodes have answered", and "never
goes on without a silent node" (docs/recovery.md).

Trigger: after a reboot the founders' mounts are late, and so is the host of a fourth node. Every
step is given up, and that node is then of another founding, until an operator clears it. In the
control the fourth is a founder too, and the cluster waits for it, and keeps its steps.

Cause: Enrolment::Lacking and Absent (node/replication/enrolment.cpp) know only the nodes that the
cluster file lists. A join does not rewrite that list, and nobody reads the joiner's
`cluster.founded-3`.
"""

import pytest

from lab import THREE, Lab, expect
from lab.disks import Devices
from lab.flash import FLASH, put_backlog, unreadable


def test_founding_anew_ignores_silent_joiner(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3 if trigger else 4, *FLASH, init=["--accept-loss-after", "8s"])
    devices = Devices(lab.folder, "data")
    devices.mount()
    for node in THREE:
        cluster.start(node, "--state-dir", devices.points[node] / "sluice")
    cluster.start(3)
    cluster.await_protected(4)
    durable = put_backlog(cluster)

    cluster.power_off(*THREE, 3)
    devices.unmount()
    for node in THREE:
        cluster.start(node)
    goes_on = cluster.reaches(lambda now: now["quorum"], 20)
    expect(not goes_on, "it has given up every step while node 3 was silent")

    devices.mount()
    cluster.start(3)
    cluster.await_protected(4)
    expect(not unreadable(cluster, durable, wait=30), "durable steps are gone")


@pytest.mark.parametrize("way_out", ["next_job", "consent"])
def test_a_joiner_that_is_gone_holds_nobody_up(
    lab: Lab, monkeypatch: pytest.MonkeyPatch, way_out: str
) -> None:
    monkeypatch.setenv("SLURM_JOB_ID", "1")
    cluster = lab.nodes(3, init=["--accept-loss-after", "1s"])
    cluster.start_all()
    cluster.start(3)
    cluster.await_protected(4)
    cluster.put(0, b"unread")

    cluster.wipe(*THREE, 3)
    if way_out == "next_job":
        monkeypatch.setenv("SLURM_JOB_ID", "2")
    for node in THREE:
        cluster.start(node)
    if way_out == "consent":
        waiting = cluster.await_status(lambda now: now["missing_nodes"] == [*THREE, 3])
        expect("Node 3 had joined" in waiting["awaiting"], waiting["awaiting"])
        cluster.sluice("recover", "--accept-loss").must()
    cluster.await_protected(3)
    expect(cluster.status()["may_lack_streams"], "the loss is not told")
