"""A host with the last job's spill files joins just after this job's reboot, and the readers of a
closed and released stream get `data_lost`.

Promise: after a salvage, a closed stream whose steps were all released shows nothing unusual
(docs/recovery.md).

Trigger: the host died in the last job, which had been through a reboot, and it first comes back
after this job's own reboot, before another step is declared. The control clears its flash.
"""

import shutil

from lab import THREE, Lab, expect
from lab.flash import FLASH, put_backlog
from lab.nodes import Nodes


def reboot(cluster: Nodes, *nodes: int) -> None:
    cluster.sluice("rewind", "other", 0).must()  # It returns once the ledger is on disk.
    cluster.power_off(*cluster.running())
    for node in nodes:
        cluster.start(node)
    cluster.await_protected(len(nodes))


def test_old_flash_joins_after_reboot(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    device = lab.folder / "flash-3"
    cluster.start_all()
    cluster.start(3, "--flash-dir", device)
    cluster.await_protected(4)
    reboot(cluster, *THREE, 3)
    put_backlog(cluster)
    cluster.wipe(3)
    cluster.await_status(lambda now: now["nodes"][3]["state"] == "dead")
    cluster.sluice("rewind", "s", 0).must()
    cluster.sluice("remove", 3).must()
    cluster.await_protected(3)
    cluster.stop()
    for node in THREE:
        cluster.sluice("down", "--dir", cluster.state_folder(node)).must()
    if not trigger:
        shutil.rmtree(device)

    cluster.start_all()
    cluster.put(0, b"read", stream="done")
    cluster.release(0, stream="done").must()
    cluster.sluice("close", "done").must()
    reboot(cluster, *THREE)
    cluster.start(3)
    cluster.await_protected(4)
    cluster.reaches(lambda now: now["may_lack_streams"], 3)
    ended = cluster.sluice("next", "done", "--consumer", 0)
    expect(ended.code == 4, f"the stream had ended, and nothing is lost, but: {ended.err}")
