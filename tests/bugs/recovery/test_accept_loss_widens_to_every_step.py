"""`recover --accept-loss` that was to give up only the steps in memory deletes every durable step,
because a second node is silent for a few seconds while the command runs.

Trigger: after a reboot one host stays down, and `status` says that the command "gives up the steps
in memory". The operator runs it. Within the 3 s that the salvage then waits, another node is paused
or restarted, with its disk whole. A variant needs no second fault: the command is run while half of
the nodes are down, where the manual says that it discards nothing, and they are then started one by
one within its minute. It gives up the last ones as soon as a majority answers.
Cause: `AcceptLoss` in src/client/accepting_loss.cpp adds to its consent whichever nodes each later
status calls missing, and wire::Consent (Impasse::OperatorAccepts) names nodes but not what is given
up. The command then says that it went on without node 4 alone, and the spill files are deleted at
once.
"""

import subprocess
import time

from lab import SLUICE, Lab, eventually, expect, open_bug
from lab.flash import FLASH, put_backlog, unreadable


@open_bug("accept_loss_widens_to_every_step")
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
