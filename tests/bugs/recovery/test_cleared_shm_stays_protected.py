"""After /dev/shm was cleared, `status` goes on saying protected and names nothing, and a restart of
the nodes' processes in good order loses every step in memory, also those that were put since.

Trigger: systemd's RemoveIPC, which is on by default, deletes the user's files at logout, and one
logout does that to all the nodes of a host. The nodes are restarted any time later, as for an
upgrade. The manual warns of it, but nothing tells the operator that it has happened, as `status`
does for a memory folder that is full. The nodes' logs speak only of the ledger's log.
Cause: src/launch/folder_watch.cpp. Look watches the state and flash folders, and asks about the
arena only when it wants to restart. A stop lets go of the last descriptor of the deleted arena.
"""

import shutil

from lab import THREE, Lab, expect, open_bug
from lab.flash import content, unreadable


@open_bug("cleared_shm_stays_protected")
def test_cleared_shm_stays_protected(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, content(0))
    for node in THREE if trigger else ():
        shutil.rmtree(cluster.memory_folder(node))
    cluster.put(1, content(1))
    warned = cluster.reaches(lambda now: not now["protected"], 8)

    cluster.stop()
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    gone = unreadable(cluster, [0, 1])
    expect(warned or not gone, f"the cluster was protected, and a restart has cost steps {gone}")
