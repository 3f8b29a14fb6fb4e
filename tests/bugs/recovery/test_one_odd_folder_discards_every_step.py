"""One folder of another history costs no durable step, even with consent in advance."""

import shutil
import time

from lab import Lab, expect
from lab.flash import FLASH, put_backlog, unreadable

OTHERS = (0, 1, 2, 3)


def test_one_odd_folder_discards_every_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5, *FLASH, init=["--accept-loss-after", "2s"])
    cluster.start_all()
    durable = put_backlog(cluster, durable=2)
    cluster.kill(*OTHERS, 4)
    for node in OTHERS:
        shutil.copytree(cluster.state_folder(node), lab.folder / f"backup-{node}")
    cluster.start_all()
    cluster.sluice("rewind", "other", 0).must()
    time.sleep(3)  # Node 4's copy learns that this is on disk.

    cluster.wipe(*OTHERS)
    (cluster.power_off if trigger else cluster.wipe)(4)
    for node in OTHERS:
        shutil.copytree(lab.folder / f"backup-{node}", cluster.state_folder(node))
        cluster.start(node)
    cluster.await_status(lambda now: now["missing_nodes"] == [4])
    cluster.sluice("recover", "--accept-loss").must()
    cluster.await_protected(4)
    assert not unreadable(cluster, durable, wait=10)

    cluster.power_off(*OTHERS)
    for node in (*OTHERS, 4):
        cluster.start(node)
    if not cluster.reaches(lambda now: now["quorum"], 20):
        assert trigger
        assert cluster.status()["missing_nodes"] == [4]
        return  # To wait for that folder is right too.
    gone = unreadable(cluster, durable, wait=10)
    expect(not gone, f"four of five folders are sound, but steps {gone} were discarded")
