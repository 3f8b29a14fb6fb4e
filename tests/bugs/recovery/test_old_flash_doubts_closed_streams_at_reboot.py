"""After a salvage, a closed stream whose steps were all released shows nothing unusual
(docs/recovery.md).

A host died in the last job, which had been through a reboot, and joins the next with its old spill
files. Their generations are past all that this founding has dealt. They are no sign of a later
history, and `forget` deletes them.
"""

import shutil

from lab import THREE, Lab, expect
from lab.flash import FLASH, put_backlog
from lab.nodes import Nodes


def reboot(cluster: Nodes) -> None:
    cluster.sluice("rewind", "other", 0).must()  # It returns once the ledger is on disk.
    cluster.power_off(*range(4))
    for node in range(4):
        cluster.start(node)
    cluster.await_protected(4)


def start_second_job(lab: Lab, keeps_old_files: bool) -> Nodes:
    cluster = lab.nodes(3, *FLASH)
    device = lab.folder / "flash-3"

    def start() -> None:
        cluster.start_all()
        cluster.start(3, "--flash-dir", device)
        cluster.await_protected(4)

    start()
    reboot(cluster)
    put_backlog(cluster)
    cluster.wipe(3)
    cluster.await_status(lambda now: now["nodes"][3]["state"] == "dead")
    cluster.sluice("rewind", "s", 0).must()
    cluster.sluice("remove", 3).must()
    cluster.await_protected(3)
    cluster.stop()
    for node in THREE:
        cluster.sluice("down", "--dir", cluster.state_folder(node)).must()
    if not keeps_old_files:
        shutil.rmtree(device)

    start()
    return cluster


def test_old_flash_doubts_closed_streams_at_reboot(lab: Lab, trigger: bool) -> None:
    cluster = start_second_job(lab, trigger)
    cluster.put(0, b"read", stream="done")
    cluster.release(0, stream="done").must()
    cluster.sluice("close", "done").must()
    reboot(cluster)
    cluster.reaches(lambda now: now["may_lack_streams"], 3)
    ended = cluster.sluice("next", "done", "--consumer", 0)
    expect(ended.code == 4, f"the stream had ended, and nothing is lost, but: {ended.err}")


def test_old_spill_files_outlast_forget(lab: Lab, trigger: bool) -> None:
    cluster = start_second_job(lab, trigger)
    cluster.sluice("forget").must()
    emptied = cluster.reaches(lambda now: not now["nodes"][3]["flash_used"], 10)
    expect(emptied, "the last job's files still take flash")
