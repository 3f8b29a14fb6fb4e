"""Consent to lose the steps in memory costs no durable step, though a second node falls silent."""

import subprocess
import time

from lab import SLUICE, Lab, eventually, expect
from lab.flash import FLASH, put_backlog, unreadable


def test_accept_loss_widens_to_every_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5, *FLASH)
    cluster.start_all()
    durable = put_backlog(cluster, durable=2)
    cluster.power_off(0, 1, 2, 3, 4)
    for node in range(4):
        cluster.start(node)
    waiting = cluster.await_status(lambda now: now["missing_nodes"] == [4])
    assert "gives up the steps in memory" in waiting["awaiting"]

    recover = lab.spawn(SLUICE, "recover", "--accept-loss", stdout=subprocess.PIPE)
    time.sleep(1)  # It has consented, and the salvage gives node 4 three more seconds.
    if trigger:
        cluster.pause(3)
        eventually(lambda: recover.poll() is not None, 6)
        cluster.resume(3)
    print(recover.communicate())
    cluster.start(4)
    cluster.await_status(lambda now: now["quorum"] and all(node["up"] for node in now["nodes"]))

    gone = unreadable(cluster, durable, wait=10)
    expect(not gone, f"every disk is whole, but durable steps {gone} were discarded")
